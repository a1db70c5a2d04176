//! Work that all clients share: signatures to check, old transfers to look up, turns at the disk.
//!
//! This is start-time fair queueing. Each client has its own lane, and a tag that grows with the work
//! done for it. The lowest tag is served next, and a client that was idle starts from the tag last
//! served. So whoever asks for little waits for about one job, however much the others have queued.
//! A full queue drops the newest item of the longest lane.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::net::IpAddr;
use std::sync::Mutex;

use tokio::sync::Notify;

use super::lock;

/// Beyond this many, the tags of clients with nothing queued are forgotten.
const IDLE_LANES: usize = 4_096;

/// For any number of producers, and one consumer.
pub struct FairQueue<T> {
    most: usize,
    lanes: Mutex<Lanes<T>>,
    filled: Notify,
}

struct Lanes<T> {
    by_client: HashMap<IpAddr, Lane<T>>,
    /// The lanes that hold anything, by tag.
    ready: BTreeSet<(u64, IpAddr)>,
    served_tag: u64,
    items: usize,
}

struct Lane<T> {
    tag: u64,
    items: VecDeque<T>,
}

impl<T> FairQueue<T> {
    pub fn new(most: usize) -> Self {
        let lanes = Lanes { by_client: HashMap::new(), ready: BTreeSet::new(), served_tag: 0, items: 0 };
        Self { most, lanes: Mutex::new(lanes), filled: Notify::new() }
    }

    /// Returns the item that had to go, which may be this one.
    #[must_use]
    pub fn push(&self, client: IpAddr, item: T) -> Option<T> {
        let mut lanes = lock(&self.lanes);
        if lanes.by_client.len() > IDLE_LANES + lanes.ready.len() {
            lanes.by_client.retain(|_, lane| !lane.items.is_empty());
        }
        lanes.edit(client, |lane| lane.items.push_back(item));
        self.filled.notify_one();
        if lanes.items <= self.most {
            return None;
        }
        let (&longest, _) = lanes.by_client.iter().max_by_key(|(_, lane)| lane.items.len())?;
        lanes.edit(longest, |lane| lane.items.pop_back())
    }

    /// From one to `most` items, of any clients, which are charged one for each.
    pub async fn pop_mixed(&self, most: usize) -> Vec<T> {
        self.wait(|lanes| {
            let items: Vec<_> = (0..most).map_while(|_| lanes.pop(1)).flat_map(|(_, item)| item).collect();
            (!items.is_empty()).then_some(items)
        })
        .await
    }

    /// From one to `most` items of the client whose turn it is, who is charged one for each.
    pub async fn pop(&self, most: usize) -> (IpAddr, Vec<T>) {
        self.wait(|lanes| lanes.pop(most)).await
    }

    /// The same for one item, without waiting.
    pub fn pop_one(&self) -> Option<(IpAddr, T)> {
        let (client, mut items) = lock(&self.lanes).pop(1)?;
        Some((client, items.pop()?))
    }

    pub fn is_empty(&self) -> bool {
        lock(&self.lanes).items == 0
    }

    /// For work whose cost is known only afterwards.
    pub fn charge(&self, client: IpAddr, cost: u64) {
        lock(&self.lanes).edit(client, |lane| lane.tag += cost);
    }

    async fn wait<R>(&self, take: impl Fn(&mut Lanes<T>) -> Option<R>) -> R {
        loop {
            if let Some(taken) = take(&mut lock(&self.lanes)) {
                return taken;
            }
            self.filled.notified().await;
        }
    }
}

impl<T> Lanes<T> {
    fn pop(&mut self, most: usize) -> Option<(IpAddr, Vec<T>)> {
        let &(tag, client) = self.ready.first()?;
        self.served_tag = tag;
        let take = |lane: &mut Lane<T>| {
            let count = most.min(lane.items.len());
            lane.tag += count as u64;
            lane.items.drain(..count).collect()
        };
        Some((client, self.edit(client, take)))
    }

    /// Every change to a lane goes through here, which keeps the order and the count in step.
    fn edit<R>(&mut self, client: IpAddr, change: impl FnOnce(&mut Lane<T>) -> R) -> R {
        let lane = self.by_client.entry(client).or_insert(Lane { tag: 0, items: VecDeque::new() });
        self.ready.remove(&(lane.tag, client));
        self.items -= lane.items.len();
        lane.tag = lane.tag.max(self.served_tag);
        let result = change(lane);
        self.items += lane.items.len();
        // Or else each client in turn could leave a buffer as long as the whole queue.
        if lane.items.len() <= lane.items.capacity() / 4 {
            lane.items.shrink_to(2 * lane.items.len());
        }
        if !lane.items.is_empty() {
            self.ready.insert((lane.tag, client));
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn client(number: u8) -> IpAddr {
        [192, 0, 2, number].into()
    }

    fn queue(most: usize, items: &[(u8, u32)]) -> (FairQueue<u32>, Vec<u32>) {
        let queue = FairQueue::new(most);
        let dropped = items.iter().filter_map(|&(from, item)| queue.push(client(from), item)).collect();
        (queue, dropped)
    }

    #[test]
    fn a_full_queue_drops_from_the_longest_lane_and_clients_take_turns() {
        let (queue, dropped) =
            queue(5, &[(1, 10), (1, 11), (1, 12), (1, 13), (1, 14), (2, 20), (2, 21), (1, 15)]);
        assert_eq!(dropped, [14, 13, 15]);
        assert_eq!(queue.pop_mixed(9).now_or_never().unwrap(), [10, 20, 11, 21, 12]);
        assert!(queue.pop_mixed(9).now_or_never().is_none());
    }

    #[test]
    fn cheap_work_goes_ahead_of_clients_who_ask_for_one_costly_job_at_a_time() {
        let (queue, _) = queue(100, &[(1, 1_000), (2, 1_000), (3, 1_000), (4, 10)]);
        let mut cheap = 0;
        for _ in 0..103 {
            let (who, costs) = queue.pop(1).now_or_never().unwrap();
            queue.charge(who, costs[0].into());
            assert!(queue.push(who, costs[0]).is_none());
            cheap += u32::from(who == client(4));
        }
        assert!(cheap >= 90, "{cheap}");
    }

    #[test]
    fn idle_time_earns_no_credit() {
        let (queue, _) = queue(100, &[(1, 10), (1, 11), (1, 12), (1, 13), (1, 14)]);
        queue.pop_mixed(3).now_or_never().unwrap();
        assert!((20..24).all(|item| queue.push(client(2), item).is_none()));
        assert_eq!(queue.pop_mixed(4).now_or_never().unwrap(), [20, 13, 21, 14]);
    }
}
