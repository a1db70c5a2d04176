------------------------------- MODULE Holding -------------------------------
(* Why the keep vote (S9), the entry vote (S10) and sitting out (L12) leave *)
(* promise 4 no open case below a third. Restarts.tla checks L12 as it is   *)
(* built. This has just the three rules, and the peers' disks grow, and go  *)
(* back, step by step.                                                      *)
(*  - A vote is signed only once its source is held: a quorum has said that *)
(*    it keeps a justified block of that round or a later one.              *)
(*  - A justify vote is signed only once a quorum has said that it has      *)
(*    entered the round, or the round before is held.                       *)
(*  - A starter that may have an old disk hears a quorum, itself included.  *)
(*    It then signs no source below their heads, no justify vote until      *)
(*    after the round that they are in, and no proposal for a run more.     *)
(* One validator signs one thing, and may then lose its record any number   *)
(* of times. The rest allows more than the protocol does: nobody need be    *)
(* stalled, any ended round may have blocks that only this validator saw,   *)
(* leaders sign two blocks, and peers know as little as S8 lets them.       *)
EXTENDS Rules, TLC

CONSTANTS Sound,   \* Honest peers that keep their disks.
          Old,     \* Honest peers whose disks may go back to the start. The rest, but for this one, are Byzantine.
          Rounds, LongestRun

VARIABLES ended,   \* The highest round that a certificate ends, hidden or not.
          held,    \* The highest round with a quorum of keep votes.
          entered, \* The highest round with a quorum of entry votes.
          disks,   \* Each honest peer's highest certificate and head.
          signed,  \* {}, or the one thing that it has signed.
          heard,   \* Who has answered this start, with the highest certificate and head among them.
          floor    \* The marks that it goes on from, or None while it is starting.

Peers    == Sound \cup Old
Liars    == N - 1 - Cardinality(Peers)
Symmetry == Permutations(Sound) \cup Permutations(Old)

Blank       == [certificate |-> 0, head |-> 0]
Above(a, b) == [certificate |-> Max(a.certificate, b.certificate), head |-> Max(a.head, b.head)]
Unheard     == [who |-> {}, highest |-> Blank]

(* Two finalize votes for one round take a fork. Even then it casts one.    *)
Messages(hash) ==
    UNION {{FinalizeVote(Checkpoint(round, hash)), Proposal(Genesis, Checkpoint(round, hash))}
           \cup {JustifyVote(Checkpoint(source, 0), Checkpoint(round, hash)) : source \in 0 .. round - 1}
           : round \in 1 .. Rounds}

Init == /\ ended = 0 /\ held = 0 /\ entered = 0 /\ disks = [peer \in Peers |-> Blank]
        /\ signed = {} /\ heard = Unheard /\ floor = NoMarks

(* So many have voted, this validator and every liar among them.            *)
Voted(count, learnt) ==
    \E voters \in SUBSET Peers :
        /\ Cardinality(voters) = Max(0, count - 1 - Liars)
        /\ disks' = [peer \in Peers |-> IF peer \in voters THEN Above(disks[peer], learnt) ELSE disks[peer]]

(* Of all certificates, one to skip a whole run asks least of its signers.  *)
End ==
    \E round \in ended + 1 .. Min(ended + LongestRun, Rounds) :
        ended' = round /\ Voted(Quorum, [Blank EXCEPT !.certificate = round - LongestRun]) /\ UNCHANGED <<held, entered>>

Hold ==
    \E round \in held + 1 .. ended :
        /\ held' = round /\ UNCHANGED <<ended, entered>>
        /\ Voted(IF Rule("it takes a quorum of keep votes", FALSE) THEN Quorum - 1 ELSE Quorum,
                 IF Rule("a keep vote waits for the disk", FALSE) THEN Blank ELSE [certificate |-> round, head |-> round])

Admit ==
    \E round \in Max(entered, held + 1) + 1 .. Min(ended + 1, Rounds) :
        /\ entered' = round /\ UNCHANGED <<ended, held>>
        /\ Voted(IF Rule("it takes a quorum of entry votes", FALSE) THEN Quorum - 1 ELSE Quorum,
                 IF Rule("an entry vote waits for the disk", FALSE) THEN Blank ELSE [Blank EXCEPT !.certificate = round - 1])

IsAdmitted(message) == message.kind = "justify" => message.target.round <= Max(entered, held + 1)

MaySign(message) ==
    IF message.kind = "finalize"
    THEN message.target.round <= ended /\ Rule("a finalize vote waits for keep votes", message.source.round <= held)
    ELSE /\ message.target.round <= ended + 1
         /\ Rule("a justify vote waits for keep votes", message.source.round <= held)
         /\ Rule("a justify vote waits for entry votes", IsAdmitted(message))

(* Whatever peers learn afterwards only raises their answers.               *)
Sign == \E message \in Messages(1) : MaySign(message) /\ signed' = {message} /\ ended' = 0 /\ held' = 0 /\ entered' = 0

GoBack == \E peer \in Old : disks' = [disks EXCEPT ![peer] = Blank]

Restart == floor' = None /\ heard' = Unheard

(* Every liar has answered already, with nothing.                           *)
Answer ==
    \E peer \in Peers \ heard.who :
        floor = None /\ heard' = [who |-> heard.who \cup {peer}, highest |-> Above(heard.highest, disks[peer])] /\ UNCHANGED floor

Resume ==
    LET enough == Quorum - (IF Rule("it hears a quorum with itself", FALSE) THEN 2 ELSE 1)
        round  == heard.highest.certificate + 1
        voted  == round - (IF Rule("it sits out the round that they are in", FALSE) THEN 1 ELSE 0)
        led    == round + LongestRun - (IF Rule("it leads no round of the run after that", FALSE) THEN 1 ELSE 0)
        source == IF Rule("it signs no source below their heads", FALSE) THEN 0 ELSE heard.highest.head
    IN  /\ floor = None /\ Liars + Cardinality(heard.who) >= enough
        /\ floor' = Marks(2 * source, 2 * voted, led) /\ heard' = Unheard

Next ==
    \/ GoBack /\ UNCHANGED <<ended, held, entered, signed, heard, floor>>
    \/ signed = {} /\ (End \/ Hold \/ Admit) /\ UNCHANGED <<signed, heard, floor>>
    \/ signed = {} /\ Sign /\ floor' = None /\ UNCHANGED <<disks, heard>>
    \/ signed # {} /\ (Restart \/ Answer \/ Resume) /\ UNCHANGED <<ended, held, entered, disks, signed>>

(* Its record is taken to be blank, so the floor is all that protects it.   *)
IsAllowed(message) == floor # None /\ Permits(floor, message)

NeverSlashable == \A a \in signed, b \in Messages(2) : IsAllowed(b) => ~Offence(a, b)

(* Must fail: one that has forgotten a lock does get to vote again.         *)
NeverBack == \A a \in signed, b \in Messages(2) : ~(a.source.round > 0 /\ b.kind = "justify" /\ IsAllowed(b))
=============================================================================
