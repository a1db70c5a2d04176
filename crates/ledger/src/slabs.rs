//! Shared values of one type, side by side in huge pages.
//!
//! An `Arc` keeps its count with its value, so to share or drop a node waits for that node's memory and for its page's
//! address. Here a slab begins with the counts of all its places, sixteen to a cache line. A place is free if its count is
//! zero, so nothing else is written to free it. See `journal/481-slabs-for-the-tree.md`.

#![allow(unsafe_code, reason = "it is an allocator")]

use std::marker::PhantomData;
use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::ptr::NonNull;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, fence};
use std::sync::{Mutex, MutexGuard, PoisonError};

use memmap2::MmapMut;

use crate::prefetch::prefetch;

/// The size of a huge page. A slab begins at a multiple of it, so a value's address leads to its count.
const SLAB_BYTES: usize = 2 << 20;
/// A pool grows rather than look at more than so many counts for each free place.
const MOST_LOOKS: usize = 16;

/// Only its pool changes this count, under its lock.
const FREE: u32 = 0;
/// The place has no value, or one that is being dropped. Each [`Shared`] adds one to this.
const TAKEN: u32 = 1;
const UNSHARED: u32 = TAKEN + 1;

/// Values may outlive any borrow of it, so it must be a static.
pub(crate) struct Pool<T>(Mutex<Slabs<T>>);

struct Slabs<T> {
    all: Vec<Slab<T>>,
    /// The search for free places goes round them all. This is where it is, and what it has found on this lap.
    slab: usize,
    place: usize,
    found: usize,
}

struct Slab<T> {
    start: NonNull<u8>,
    _memory: MmapMut,
    _values: PhantomData<fn() -> T>,
}

/// A place that has yet to get its value.
pub(crate) struct Room<T>(NonNull<T>);

/// Like an `Arc`.
pub(crate) struct Shared<T>(NonNull<T>);

// SAFETY: a slab's owner touches only the counts, which are atomic.
unsafe impl<T> Send for Slab<T> {}
// SAFETY: as for an `Arc`.
unsafe impl<T: Send + Sync> Send for Shared<T> {}
unsafe impl<T: Send + Sync> Sync for Shared<T> {}

impl<T> Slab<T> {
    const PLACES: usize = SLAB_BYTES / (size_of::<T>() + size_of::<AtomicU32>());
    /// The values end where the slab does, so they are aligned, and leave room for the counts.
    const FIRST: usize = SLAB_BYTES - Self::PLACES * size_of::<T>();

    fn new() -> Self {
        const { assert!(size_of::<T>() > 0 && Self::PLACES > 0) };
        // New pages are zero, which makes every place free. Pages that are never touched take no memory.
        let map = |bytes| MmapMut::map_anon(bytes).expect("the system has no memory left");
        let aligned = Some(map(SLAB_BYTES)).filter(|it| it.as_ptr().addr().is_multiple_of(SLAB_BYTES));
        let mut memory = aligned.unwrap_or_else(|| map(2 * SLAB_BYTES));
        // Without huge pages it is only slower.
        #[cfg(target_os = "linux")]
        let _ = memory.advise(memmap2::Advice::HugePage);
        let skipped = memory.as_ptr().addr().wrapping_neg() % SLAB_BYTES;
        Self { start: NonNull::from(&mut memory[skipped..]).cast(), _memory: memory, _values: PhantomData }
    }

    fn counts(&self) -> &[AtomicU32] {
        // SAFETY: the slab begins with so many, and they are only ever used as atomics.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr().cast(), Self::PLACES) }
    }

    fn take(&self, place: usize) -> Room<T> {
        self.counts()[place].store(TAKEN, Relaxed);
        // SAFETY: the place has a count, so it is within the slab.
        Room(unsafe { self.start.add(Self::FIRST).cast().add(place) })
    }

    /// # Safety
    ///
    /// The place must be one of a slab, and the count must not be used once the place is free.
    #[inline]
    unsafe fn count_of<'a>(place: NonNull<T>) -> &'a AtomicU32 {
        let offset = place.addr().get() % SLAB_BYTES;
        unsafe { place.byte_sub(offset).cast().add((offset - Self::FIRST) / size_of::<T>()).as_ref() }
    }
}

impl<T> Pool<T> {
    pub const fn new() -> Self {
        Self(Mutex::new(Slabs { all: Vec::new(), slab: 0, place: 0, found: 0 }))
    }

    fn lock(&self) -> MutexGuard<'_, Slabs<T>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn take(&'static self, count: usize) -> Vec<Room<T>> {
        let mut rooms = Vec::with_capacity(count);
        let Slabs { all, slab, place, found } = &mut *self.lock();
        while rooms.len() < count {
            if *slab >= all.len() {
                match *found * MOST_LOOKS > all.len() * Slab::<T>::PLACES {
                    true => (*slab, *found) = (0, 0),
                    false => all.push(Slab::new()),
                }
            }
            match all[*slab].counts()[*place..].iter().position(|count| count.load(Acquire) == FREE) {
                Some(taken) => {
                    rooms.push(all[*slab].take(*place + taken));
                    (*place, *found) = (*place + taken + 1, *found + 1);
                }
                None => (*slab, *place) = (*slab + 1, 0),
            }
        }
        rooms
    }

    /// Gives the slabs that hold nothing back to the system.
    pub fn trim(&self) {
        let mut slabs = self.lock();
        let is_empty = |slab: &mut Slab<T>| slab.counts().iter().all(|count| count.load(Acquire) == FREE);
        let empty = Vec::from_iter(slabs.all.extract_if(.., is_empty));
        if !empty.is_empty() {
            (slabs.slab, slabs.place, slabs.found) = (0, 0, 0);
        }
        // Nobody waits while they are unmapped.
        drop(slabs);
    }
}

impl<T> Room<T> {
    pub fn prefetch(&self) {
        crate::prefetch::prefetch_bytes(self.0.as_ptr().cast(), size_of::<T>());
    }

    #[inline(always)]
    pub fn fill(self, value: T) -> Shared<T> {
        let place = ManuallyDrop::new(self).0;
        // SAFETY: the place is taken, and nothing else points to it.
        unsafe {
            place.write(value);
            Slab::count_of(place).store(UNSHARED, Relaxed);
        }
        Shared(place)
    }
}

impl<T> Drop for Room<T> {
    fn drop(&mut self) {
        // SAFETY: the place is taken until this store.
        unsafe { Slab::count_of(self.0) }.store(FREE, Release);
    }
}

impl<T> Shared<T> {
    #[inline]
    fn count(&self) -> &AtomicU32 {
        // SAFETY: the place is not free while this points to it.
        unsafe { Slab::count_of(self.0) }
    }

    #[inline]
    pub fn prefetch_count(&self) {
        prefetch(self.count());
    }

    /// `None` if there are other pointers to it.
    #[inline]
    pub fn get_mut(&mut self) -> Option<&mut T> {
        match self.count().load(Acquire) {
            // SAFETY: another pointer could only be cloned from this one, which stays borrowed.
            UNSHARED => Some(unsafe { self.0.as_mut() }),
            _ => None,
        }
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        // SAFETY: it has a value until the last pointer is dropped.
        unsafe { self.0.as_ref() }
    }
}

impl<T> Clone for Shared<T> {
    #[inline]
    fn clone(&self) -> Self {
        // A count that wrapped would free a value that is in use.
        if self.count().fetch_add(1, Relaxed) > u32::MAX / 2 {
            std::process::abort();
        }
        Self(self.0)
    }
}

impl<T> Drop for Shared<T> {
    #[inline]
    fn drop(&mut self) {
        if self.count().fetch_sub(1, Release) == UNSHARED {
            fence(Acquire);
            let room = Room(self.0);
            // SAFETY: this was the last pointer, and all use of the others came before the fence.
            unsafe { room.0.drop_in_place() };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::thread;

    use super::*;

    /// Sixty fit a slab.
    type Value = (Arc<()>, usize, std::mem::MaybeUninit<[u8; 34_900]>);

    fn fill(pool: &'static Pool<Value>, count: usize, alive: &Arc<()>, mark: usize) -> Vec<Shared<Value>> {
        let value = |place| (Arc::clone(alive), mark + place, std::mem::MaybeUninit::uninit());
        pool.take(count).into_iter().enumerate().map(|(place, room)| room.fill(value(place))).collect()
    }

    #[test]
    fn a_value_is_dropped_with_its_last_pointer_and_only_then_is_its_place_used_again() {
        static POOL: Pool<Value> = Pool::new();
        let alive = Arc::new(());
        let mut all = fill(&POOL, 200, &alive, 0);
        let mut kept = Vec::from_iter(all.iter().step_by(7).take(10).cloned());
        assert!(all[7].get_mut().is_none() && all[8].get_mut().is_some());
        drop(all);
        assert_eq!(Arc::strong_count(&alive), 11);
        for _ in 0..10 {
            drop((fill(&POOL, 90, &alive, 1_000), POOL.take(30)));
        }
        assert_eq!(POOL.lock().all.len(), 4);
        POOL.trim();
        assert_eq!(POOL.lock().all.len(), 2);
        assert!(kept.iter_mut().map(|it| it.get_mut().unwrap().1).eq((0..70).step_by(7)));
        drop(kept);
        POOL.trim();
        assert_eq!((Arc::strong_count(&alive), POOL.lock().all.len()), (1, 0));
    }

    #[test]
    fn threads_take_share_drop_and_trim_at_once() {
        static POOL: Pool<Value> = Pool::new();
        let (alive, handed) = (Arc::new(()), Mutex::new((0, Vec::new())));
        let work = |thread: usize| {
            for turn in 0..500 {
                let mark = (4 * turn + thread) * 100;
                let mine = fill(&POOL, 1 + (turn * 37 + thread) % 99, &alive, mark);
                let theirs = std::mem::replace(&mut *handed.lock().unwrap(), (mark, mine.clone()));
                POOL.trim();
                for (mark, values) in [(mark, mine), theirs] {
                    assert!(values.into_iter().enumerate().all(|(place, it)| it.1 == mark + place));
                }
            }
        };
        thread::scope(|scope| (0..4).for_each(|thread| _ = scope.spawn(move || work(thread))));
        drop(handed);
        assert_eq!(Arc::strong_count(&alive), 1);
    }
}
