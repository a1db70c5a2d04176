# What only 1,200 validators showed

*First written on 2027-01-04, in 9789ef5.*

The runs are numbered as in [docs/results](runs/README.md). Each was made once, and with its own seed, which was an
oversight. So these are diagnoses with evidence, not controlled comparisons.

## The proposer choked on its own network's repeats

**The problem.** At 6,000 transfers a second (run 2) no slot was missed, and yet the p99 wait was 27 s. Blocks swung between 27,000
transfers and 2,700. The thin ones held nothing submitted in the 2 to 2.6 s before their slot.

**Wrong guesses.** That nodes had switched to another proposer too late, and that gaps in the busiest wallet's nonces were all of
it. Neither explains a cut-off at T − 3 s for every wallet. That is when nodes renew what the last block left out. If they had
not yet executed that block, they took all of it to be left out, and sent its 27,000 transfers again, ahead of the new ones.

**The change** (e171f5f). Renew nothing while the slot's block is on its way. The proposer skips what a justified block holds.
And senders and the proposer gather transfers while there is time, since at 1,200 nodes each came in a datagram of its own and
had its signature checked alone. The p99 was then 7.1, 12.3 and 7.8 s in three runs, on other hosts and with other changes too. At 64
validators the old code does not choke, so no small benchmark shows this.

**Considered, not built:** each proposer handing its leftovers to the next, so that one slow node cannot hold up a busy wallet twice.

## The erasure code hid a full link

**The problem.** With 399 down (run 6) the chain stalled twice. Traces showed headers on time, and the block valid after 7 to 10 s
on every sampled node: so nobody could rebuild some part, and it spread by repair, one random peer at a time.

**Wrong guesses.** A stand-in's early shards not being welcome, and a storm of repairs. The second is real but comes later. One
host's interface counters settled it: 1.26 million packets dropped on the way out, against 10.9 million sent. Twenty relays
burst at 200 Mbit/s each, at the same instant. Healthy runs had passed because half the shards are spare. With a third of the
relays gone, a quarter lost is too many.

| Pace | Dropped on that host | Missed slots | Finality before the cut, p50 |
|---|---|---|---|
| 200 Mbit/s | 10% over runs 3, 4 and 6; 18% over most of 9, and 5 | 16 of 50 | 438 ms |
| 40 Mbit/s | 714 of 3.6 million | 0, and 0 | 711 and 808 ms |

**What was chosen.** The default stayed at 200, for a validator with its own link, and a drill took `--pace`. That is a setting and
not a cure. One pace serves badly: only the last part is urgent, and only large parts overflow. So each relay's broadcast
is now spread over a time that grows with the part's size: [29-pacing.md](29-pacing.md).

## Asking again made catching up slower

**The problem.** At that pace, returning validators voted again after 76 to 84 s (run 7), and the mean sent rose to 14.8 Mbit/s.
An answer of 3 MB took about 1.5 s, and the request was repeated every 0.5 s, so each was fetched several times. On 1.9 s
links (run 11) it is up to sixteen, and each copy's 256 certificates were verified again.

**The change** (1856d7c). A node checks only what is new in an answer. One that is far behind waits as long as the last answer
took. Run 8: 50 to 64 s, and 7.7 Mbit/s. The short retry stays for a node that is only a few slots behind, where recovery needs it.

**It did not help on slow links.** In run 13 the mean sent after the heal fell from 7.1 to 2.5 Mbit/s, and clients' p99 wait from 63
to 34 s. But the last validator was back after 75 s, against 62. So the duplicates were not what held it up. Our next guess is the
round trips themselves, made one after another, with up to 3 s now lost on each peer that does not answer. [30-catching-up.md](30-catching-up.md) goes on from here.

## Smaller things

- Each validator looked up 1,200 peers' names at once every 30 s. With 100 validators on a host, that was its busiest thread. Each
  host is now looked up once, and the look-ups are spread out.
- AVX-512 for Ed25519 was first set aside, as it showed no gain on a processor that lacks it. On these hosts, 12,000 signatures in
  batches of 256 took 216, 208 and 185 ms without it, and 180, 151 and 133 with it. In batches of 2,048: 151, 146 and 130, against 152, 120 and 105.

## The backlog under attack

Under attack at the peak, the backlog grows without end (runs 9 and 10). The liveness rules were chosen for the time to the *first*
final block, and they get it with small blocks. Throughput under a lasting attack was never in the recovery table. Benching a
proposer that spoils its slot seemed the obvious thing to try, but [the cause was elsewhere](31-checking-by-turn.md).
