//! The allocator, and its settings. They are in the source so that every way of building gives the same program.

/// The allocator for a program that runs a node. The system's keeps half as much again:
/// see `journal/08-allocator.md`.
pub use tikv_jemallocator::Jemalloc as Allocator;

/// With an arena for each thread, what one thread frees is of no use to the next. Freed pages are kept for the default
/// ten seconds, or each block would fault them in again. See `journal/448-wake-ups-and-page-faults.md`.
// SAFETY: jemalloc defines this symbol weakly, for a program to replace with a pointer to a C string.
#[expect(unsafe_code, reason = "jemalloc reads its settings from a symbol")]
#[unsafe(export_name = "_rjem_malloc_conf")]
#[used]
static SETTINGS: &u8 = &c"narenas:1".to_bytes_with_nul()[0];
