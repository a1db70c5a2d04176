//! The log: segment files of frames. One frame is one write, which takes one append and one sync.
//!
//! A frame is a [`Head`], its records, and then the bodies that those describe. Frames are numbered without a
//! gap, and a segment has the number of its first. No frame is begun before the last is synced, so only
//! the very last can be torn. Nothing is ever cut off: each start begins a new segment.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tessel_protocol::encode;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::StoreError;
use crate::files::{Extent, Folder, Reader};
use crate::fs::File;
use crate::record::{Place, Record};

const HEAD_BYTES: u64 = 36;

/// It is followed by its own checksum, which is seeded with the store's salt. So no body can imitate one.
#[derive(BorshSerialize, BorshDeserialize)]
struct Head {
    number: u64,
    record_bytes: u32,
    record_checksum: u64,
    body_bytes: u64,
}

impl Head {
    fn to_bytes(&self, salt: u64) -> Vec<u8> {
        let fields = encode(self);
        [&fields[..], &xxh3_64_with_seed(&fields, salt).to_le_bytes()].concat()
    }

    fn parse(bytes: &[u8], salt: u64) -> Option<Self> {
        let (fields, sum) = bytes.split_last_chunk()?;
        (xxh3_64_with_seed(fields, salt).to_le_bytes() == *sum).then(|| borsh::from_slice(fields).ok())?
    }
}

pub(crate) struct Frame {
    pub records: Vec<Record>,
    pub segment: u64,
    /// Where its first body begins.
    pub bodies_offset: u64,
}

impl Frame {
    /// Each record, with the place of its body if it has one.
    pub fn placed(&self) -> impl Iterator<Item = (&Record, Option<Place>)> {
        self.records.iter().scan(self.bodies_offset, |next, record| {
            let place = record.body().map(|&body| {
                let offset = std::mem::replace(next, *next + body.size());
                Place { body, segment: self.segment, is_in_era: false, offset }
            });
            Some((record, place))
        })
    }
}

impl Place {
    /// Where the body and its nonces are in their file.
    pub fn range(&self) -> Range<usize> {
        self.offset as usize..(self.offset + self.body.size()) as usize
    }

    /// The body and its nonces.
    pub fn extents(&self) -> [Extent; 2] {
        let [(body, body_sum), (nonces, nonces_sum)] = self.body.parts;
        [
            Extent { offset: self.offset, length: body, checksum: body_sum },
            Extent { offset: self.offset + u64::from(body), length: nonces, checksum: nonces_sum },
        ]
    }
}

#[derive(Default)]
pub(crate) struct Contents {
    /// Where its frames say that bodies are. Those of a broken frame may be wrong.
    pub places: Vec<Place>,
    /// The stretches that no sound frame accounts for.
    pub unclear: Vec<Range<usize>>,
}

#[derive(Clone)]
pub(crate) struct Log {
    pub folder: Folder,
    pub salt: u64,
}

/// The segment that is being written.
pub(crate) struct Segment {
    pub number: u64,
    file: Arc<dyn File>,
    pub bytes: u64,
    pub record_bytes: u64,
}

enum Flaw {
    /// The file ends within the frame.
    Short,
    Wrong,
}

impl Log {
    pub fn begin(&self, number: u64) -> Result<Segment, StoreError> {
        let Folder { fs, path } = &self.folder;
        let file = fs.create(&self.folder.numbered(number))?;
        fs.sync_folder(path)?;
        Ok(Segment { number, file, bytes: 0, record_bytes: 0 })
    }

    /// Returns once the frame is synced.
    pub fn append(
        &self,
        segment: &mut Segment,
        number: u64,
        records: Vec<Record>,
        bodies: Vec<Bytes>,
    ) -> Result<Frame, StoreError> {
        let encoded = encode(&records);
        let head = Head {
            number,
            record_bytes: encoded.len() as u32,
            record_checksum: xxh3_64(&encoded),
            body_bytes: bodies.iter().map(|body| body.len() as u64).sum(),
        };
        let front = Bytes::from([head.to_bytes(self.salt), encoded].concat());
        let bodies_offset = segment.bytes + front.len() as u64;
        segment.file.write(segment.bytes, &Vec::from_iter([front].into_iter().chain(bodies)))?;
        segment.file.sync()?;
        segment.bytes = bodies_offset + head.body_bytes;
        segment.record_bytes += u64::from(head.record_bytes);
        Ok(Frame { records, segment: segment.number, bodies_offset })
    }

    /// Reads every frame from a segment on, given the number of the last that is known to have been synced.
    pub fn read_from(
        &self,
        first: u64,
        confirmed: u64,
        mut take: impl FnMut(Frame),
    ) -> Result<(), StoreError> {
        let mut segments = self.folder.numbers()?;
        segments.retain(|&segment| segment >= first);
        // A fold starts only once the next segment is there.
        if segments.first() != Some(&first) && (first > 1 || !segments.is_empty()) {
            return Err(StoreError::damaged(format!("{} is missing", self.folder.numbered(first).display())));
        }
        segments.windows(2).try_for_each(|pair| self.replay(pair[0], pair[1], &mut take))?;
        segments.last().map_or(Ok(()), |&last| self.recover(last, confirmed, take))
    }

    /// Reads a segment that another follows. It reads no body, and ignores a torn frame that the next segment replaced.
    pub fn replay(&self, segment: u64, next: u64, mut take: impl FnMut(Frame)) -> Result<(), StoreError> {
        let reader = self.folder.open(self.folder.numbered(segment))?;
        let (size, mut offset) = (reader.file.size()?, 0);
        for number in segment..next {
            if offset == size {
                let folder = self.folder.path.display();
                return Err(StoreError::damaged(format!(
                    "writes {number} to {} are missing from {folder}",
                    next - 1
                )));
            }
            let (frame, end) =
                self.frame(&reader, segment, number, offset, size)?.map_err(|_| reader.broken(offset))?;
            take(frame);
            offset = end;
        }
        Ok(())
    }

    /// Reads the last segment.
    fn recover(&self, segment: u64, confirmed: u64, mut take: impl FnMut(Frame)) -> Result<(), StoreError> {
        let reader = self.folder.open_to_write(self.folder.numbered(segment))?;
        let (size, mut number, mut last) = (reader.file.size()?, segment, 0..0);
        while last.end < size {
            let flaw = match self.frame(&reader, segment, number, last.end, size)? {
                Ok((frame, end)) if end < size || number <= confirmed || has_its_bodies(&reader, &frame)? => {
                    take(frame);
                    (number, last) = (number + 1, last.end..end);
                    continue;
                }
                Ok(_) => Flaw::Wrong,
                Err(flaw) => flaw,
            };
            // A file that just ends is an old copy. There is nothing to recover, and peers have the rest.
            let has_rotted = matches!(flaw, Flaw::Wrong)
                && (number <= confirmed || self.goes_on(&reader, number, last.end, size)?);
            if has_rotted {
                return Err(reader.broken(last.end));
            }
            break;
        }
        // After a failed sync, Linux goes on showing the pages and never writes them. No write follows one that
        // failed, so only the last can be such.
        reader.file.write(last.start, &[reader.read(last.start, (last.end - last.start) as usize)?])?;
        Ok(reader.file.sync()?)
    }

    /// The frame at an offset, and its end.
    fn frame(
        &self,
        reader: &Reader,
        segment: u64,
        number: u64,
        offset: u64,
        size: u64,
    ) -> Result<Result<(Frame, u64), Flaw>, StoreError> {
        if size - offset < HEAD_BYTES {
            return Ok(Err(Flaw::Short));
        }
        let head = Head::parse(&reader.read(offset, HEAD_BYTES as usize)?, self.salt);
        let Some(head) = head.filter(|head| head.number == number) else { return Ok(Err(Flaw::Wrong)) };
        let bodies_offset = offset + HEAD_BYTES + u64::from(head.record_bytes);
        let end = bodies_offset.saturating_add(head.body_bytes);
        if end > size {
            return Ok(Err(Flaw::Short));
        }
        let encoded = reader.read(offset + HEAD_BYTES, head.record_bytes as usize)?;
        if xxh3_64(&encoded) != head.record_checksum {
            return Ok(Err(Flaw::Wrong));
        }
        Ok(Ok((Frame { records: reader.decode(&encoded)?, segment, bodies_offset }, end)))
    }

    /// The frame that some bytes begin with, whatever its number, and its length. Its bodies may be cut short.
    pub fn frame_in(&self, bytes: &[u8]) -> Option<(Frame, usize)> {
        let (head, rest) = bytes.split_at_checked(HEAD_BYTES as usize)?;
        let head = Head::parse(head, self.salt)?;
        let encoded =
            rest.get(..head.record_bytes as usize).filter(|it| xxh3_64(it) == head.record_checksum)?;
        let bodies_offset = HEAD_BYTES + u64::from(head.record_bytes);
        let frame = Frame { records: borsh::from_slice(encoded).ok()?, segment: 0, bodies_offset };
        Some((frame, (bodies_offset + head.body_bytes) as usize))
    }

    /// What can be made out in a segment, however broken it is.
    pub fn contents(&self, segment: &[u8]) -> Contents {
        let (mut contents, mut offset) = (Contents::default(), 0);
        while offset < segment.len() {
            let (frame, end) = match self.frame_in(&segment[offset..]) {
                Some((frame, length)) => (Some(frame), offset + length),
                None => {
                    let end = (offset..segment.len()).find(|&at| self.frame_in(&segment[at..]).is_some());
                    let end = end.unwrap_or(segment.len());
                    let (head, rest) = segment[offset..end].split_at((end - offset).min(HEAD_BYTES as usize));
                    let front =
                        Head::parse(head, self.salt).map_or(0, |it| head.len() + it.record_bytes as usize);
                    contents.unclear.extend(Some(offset + front..end).filter(|it| !it.is_empty()));
                    (unchecked_frame(rest), end)
                }
            };
            let places = frame.iter().flat_map(Frame::placed).filter_map(|(_, place)| place);
            let places = places.map(|place| Place { offset: offset as u64 + place.offset, ..place });
            contents.places.extend(places.filter(|place| place.range().end <= segment.len()));
            offset = end;
        }
        contents
    }

    /// Whether a later frame was begun, which shows that this one was synced.
    fn goes_on(&self, reader: &Reader, number: u64, offset: u64, size: u64) -> Result<bool, StoreError> {
        let rest = reader.read(offset, (size - offset) as usize)?;
        let mut heads = rest.windows(HEAD_BYTES as usize).filter_map(|bytes| Head::parse(bytes, self.salt));
        Ok(heads.any(|head| head.number > number))
    }
}

/// What the bytes after a head say, if they still decode.
fn unchecked_frame(bytes: &[u8]) -> Option<Frame> {
    let mut rest = bytes;
    let records = BorshDeserialize::deserialize(&mut rest).ok()?;
    Some(Frame { records, segment: 0, bodies_offset: HEAD_BYTES + (bytes.len() - rest.len()) as u64 })
}

fn has_its_bodies(reader: &Reader, frame: &Frame) -> Result<bool, StoreError> {
    for extent in frame.placed().filter_map(|(_, place)| place).flat_map(|place| place.extents()) {
        match reader.checked(extent) {
            Err(StoreError::Damaged(_)) => return Ok(false),
            read => drop(read?),
        }
    }
    Ok(true)
}
