-------------------------------- MODULE Spent --------------------------------
(* E13. Which forks halt, once their culprits may have left. A holder is a  *)
(* key with its number, its first epoch, and the first without it, if any.  *)
EXTENDS Rules, Sequences, TLC

FrozenEpochs == 31
LargeSet     == 100

SeatedIn(holders, epoch) == {it \in holders : it.since <= epoch /\ (it.until = None \/ epoch < it.until)}

AreFew(culprits, size) == 3 * culprits < size

(* Those who have left make the old quorum, with the liars of a new set.    *)
IsOutlived(oldSize, left, size) ==
    /\ Rule("only a small set is outlived", oldSize < LargeSet)
    /\ left + size - TwoThirdsOf(size) >= TwoThirdsOf(oldSize)

HaveThawed(handovers, slots, epochSlots) ==
    /\ Rule("a fork halts for a count of handovers", handovers >= FrozenEpochs)
    /\ Rule("a fork halts for a time", slots >= FrozenEpochs * epochSlots)

(* by has the fork's epoch, every holder, and the slot of each origin from  *)
(* that epoch's to the last that is known.                                  *)
IsSpent(by, culprits) ==
    LET then   == SeatedIn(by.holders, by.epoch)
        guilty == {it \in then : it.number \in culprits}
        later  == by.epoch + 1 .. by.epoch + Len(by.slots) - 1
        Count(holders, epoch) == Cardinality(SeatedIn(holders, epoch))
        SlotOf(epoch)         == by.slots[epoch - by.epoch + 1]
        few    == TLCEval({epoch \in later : AreFew(Count(guilty, epoch), Count(by.holders, epoch))})
    IN  \E now \in few :
            \/ IsOutlived(Cardinality(then), Cardinality(then) - Count(then, now), Count(by.holders, now))
            \/ \E since \in few : HaveThawed(now - since, SlotOf(now) - SlotOf(since), by.epoch_slots) /\ since .. now \subseteq few

(* An offence is a fork by the quorum of its own epoch.                     *)
IsFork(a, b, by) ==
    /\ a.vote.kind # "proposal"
    /\ \A it \in {a, b} : Cardinality(it.signers) >= TwoThirdsOf(Cardinality(SeatedIn(by.holders, by.epoch)))

Halts(a, b, by) == IsFork(a, b, by) /\ ~IsSpent(by, Culprits(a, b))
=============================================================================
