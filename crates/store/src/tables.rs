//! Rot in fjall's tables and files of values that it would not report as such.
//!
//! It believes a few counts and numbers there that no checksum covers, and panics if they are wrong. And when a
//! compaction meets rot, it says only that its worker has died. Each start would end the same way, and never name the damage.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Seek, SeekFrom};
use std::path::Path;

use borsh::BorshDeserialize;
use fjall::{AbstractTree, Keyspace};
use lsm_tree::compaction::Choice;
use xxhash_rust::xxh3::Xxh3Default;

use crate::StoreError;

/// Far more than the contents of any file take.
const MOST_CONTENTS_BYTES: u64 = 4096;

/// A list, a table or a file of values. Each is made of named sections, and ends with their places.
struct Sections {
    file: File,
    /// The offset and the length of each.
    places: HashMap<Vec<u8>, (u64, u64)>,
}

impl Sections {
    fn open(path: &Path) -> io::Result<Self> {
        let (mut file, mut places) = (File::open(path)?, HashMap::new());
        file.seek(SeekFrom::End(-16))?;
        let start = u64::deserialize_reader(&mut file)?;
        let contents = &mut &read(&file, (start, MOST_CONTENTS_BYTES))?[..];
        let (_magic, count) = <(u32, u32)>::deserialize(contents)?;
        for _ in 0..count {
            let (place, name_bytes) = <(_, u16)>::deserialize(contents)?;
            let name = contents.split_off(..name_bytes.into()).ok_or(ErrorKind::InvalidData)?;
            places.insert(name.into(), place);
        }
        Ok(Self { file, places })
    }

    fn get(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.places.get(name.as_bytes()).map(|&place| read(&self.file, place)).transpose()
    }
}

fn read(mut file: &File, (offset, most): (u64, u64)) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.seek(SeekFrom::Start(offset))?;
    file.take(most).read_to_end(&mut bytes).map(|_| bytes)
}

/// Before fjall opens them: the ends of the files that a tree's list names.
pub(crate) fn check_listed(list: &Path) -> Result<(), StoreError> {
    let (tables, blobs) = judge(list, listed)?;
    for number in &blobs {
        judge(&list.with_file_name(format!("blobs/{number}")), Sections::open)?;
    }
    for number in tables {
        judge(&list.with_file_name(format!("tables/{number}")), |table| {
            let Some(links) = Sections::open(table)?.get("linked_blob_files")? else { return Ok(()) };
            let links: Vec<[u64; 4]> = borsh::from_slice(&links)?;
            require(links.iter().all(|[number, ..]| blobs.contains(number)))
        })?;
    }
    Ok(())
}

/// The numbers of the tables, and of the files of values.
fn listed(list: &Path) -> io::Result<(Vec<u64>, HashSet<u64>)> {
    let (list, mut tables) = (Sections::open(list)?, Vec::new());
    let levels = &mut &list.get("tables")?.unwrap_or_default()[..];
    for _level in 0..u8::deserialize(levels)? {
        for _run in 0..u8::deserialize(levels)? {
            tables.extend(Vec::<(u64, [u8; 25])>::deserialize(levels)?.iter().map(|(number, _)| number));
        }
    }
    let blobs: Vec<(u64, [u8; 17])> = borsh::from_slice(&list.get("blob_files")?.unwrap_or_default())?;
    Ok((tables, blobs.iter().map(|&(number, _)| number).collect()))
}

/// All of the files that a tree's next compaction reads. After one has failed, they are the same again.
pub(crate) fn check_next_compaction(keyspace: &Keyspace) -> Result<(), StoreError> {
    let (tree, version) = (&keyspace.tree, keyspace.tree.current_version());
    let next = keyspace.config.compaction_strategy.choose(&version, tree.tree_config(), &Default::default());
    let Choice::Merge(input) = next else { return Ok(()) };
    let check =
        |path: &Path, sum: lsm_tree::Checksum| judge(path, |it| require(checksum(it)? == sum.into_u128()));
    for table in version.iter_tables().filter(|table| input.table_ids.contains(&table.id())) {
        check(&table.path, table.checksum())?;
        let links = table.list_blob_file_references().map_err(fjall::Error::from)?;
        // Only a file with dead values is copied.
        let stale = links.iter().flatten().filter(|link| version.gc_stats().contains_key(&link.blob_file_id));
        for file in stale.filter_map(|link| version.blob_files.get(link.blob_file_id)) {
            check(file.path(), file.checksum())?;
        }
    }
    Ok(())
}

fn checksum(path: &Path) -> io::Result<u128> {
    let (mut file, mut hasher) = (BufReader::new(File::open(path)?), Xxh3Default::new());
    while !file.fill_buf()?.is_empty() {
        hasher.update(file.buffer());
        file.consume(file.buffer().len());
    }
    Ok(hasher.digest128())
}

fn require(holds: bool) -> io::Result<()> {
    holds.then_some(()).ok_or(ErrorKind::InvalidData.into())
}

/// A file that is missing or makes no sense is damage, and is named.
fn judge<T>(path: &Path, check: impl FnOnce(&Path) -> io::Result<T>) -> Result<T, StoreError> {
    check(path).map_err(|error| match fjall::Error::Io(error).into() {
        StoreError::Damaged(_) => StoreError::damaged(format!("{} is not as it was written", path.display())),
        other => other,
    })
}
