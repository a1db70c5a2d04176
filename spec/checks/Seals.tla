-------------------------------- MODULE Seals --------------------------------
(* One key is run by several users of one machine, each with a mirror that  *)
(* the others cannot reach, or with none. The record may be put back at any *)
(* time, so only the mirrors are modelled. Kills come between any two steps,*)
(* and anyone may break a seal. Like Mirror.tla, this stands alone.         *)
EXTENDS Rules, TLC

CONSTANTS Users, Most

VARIABLES mirrors,  \* By user: its marks, whether they cover every earlier life, and its run's secret.
          seals,    \* The secrets of the seals that are whole.
          run,      \* None, or the one process that is up.
          signed    \* The highest mark that was ever signed.

Secrets == 1 .. Cardinality(Users) + 2

Init == mirrors = [user \in Users |-> [marks |-> 0, covers |-> FALSE, secret |-> 0]] /\ seals = {} /\ run = None /\ signed = 0

IsSealed(mirror) == IF Rule("a seal holds its run's secret", FALSE) THEN seals # {} ELSE mirror.secret \in seals

(* A run with no mirror has the user None.                                  *)
Start ==
    \E user \in Users \cup {None}, secret \in Secrets \ (seals \cup {mirrors[it].secret : it \in Users}) :
        /\ run = None /\ UNCHANGED <<mirrors, seals, signed>>
        /\ run' = [user |-> user, secret |-> secret, step |-> "opened", marks |-> IF user = None THEN 0 ELSE mirrors[user].marks,
                   covers |-> user # None /\ mirrors[user].covers /\ Rule("a mirror counts only with its seal", IsSealed(mirrors[user]))]

Go(from, to, changed) == run # None /\ run.step = from /\ run' = [(changed @@ run) EXCEPT !.step = to]
Reflected == mirrors' = IF run.user = None THEN mirrors ELSE [mirrors EXCEPT ![run.user] = [marks |-> run'.marks, covers |-> run'.covers, secret |-> run.secret]]

Seal   == Go("opened", "sealed", <<>>) /\ seals' = seals \cup {run.secret} /\ UNCHANGED <<mirrors, signed>>
Write  == Go("sealed", "written", <<>>) /\ Reflected /\ UNCHANGED <<seals, signed>>
Break  == /\ Go("written", "up", <<>>) /\ UNCHANGED <<mirrors, signed>>
          /\ seals' = IF run.user = None /\ Rule("a run with no mirror breaks the seals too", FALSE) THEN seals ELSE seals \cap {run.secret}

(* L12 finds a floor above all that was signed. Restarts.tla checks that.   *)
MakeSure == Go("up", "up", [marks |-> signed, covers |-> TRUE]) /\ Reflected /\ UNCHANGED <<seals, signed>>
Sign     == run # None /\ run.covers /\ signed < Most /\ Go("up", "up", [marks |-> signed + 1]) /\ Reflected /\ signed' = signed + 1 /\ UNCHANGED seals

Kill   == run' = None /\ UNCHANGED <<mirrors, seals, signed>>
Tamper == \E secret \in seals : seals' = seals \ {secret} /\ UNCHANGED <<mirrors, run, signed>>

Next == Start \/ Seal \/ Write \/ Break \/ MakeSure \/ Sign \/ Kill \/ Tamper

(* A run that takes its mirror's word has missed no signature.              *)
NeverStale == run # None /\ run.covers => run.marks >= signed

(* Must fail: a restart does take its mirror's word.                        *)
NeverQuick == ~(run # None /\ run.step = "opened" /\ run.covers /\ signed > 0)
=============================================================================
