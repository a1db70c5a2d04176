------------------------------- MODULE Replay -------------------------------
(* Takes each step of a node's trace as the action of Node.tla that it      *)
(* names. `cargo xtask replay` writes the module Traces, and requires each  *)
(* trace to be announced as accepted: one that stops early has failed.      *)
EXTENDS Node, Sequences, Traces

VARIABLES trace,    \* Which of the traces.
          position  \* Its next step.

Take(step) ==
    CASE step.do = "Accept"      -> Accept(step.certificate)
      [] step.do = "Reach"       -> Reach(step.slot, step.signers)
      [] step.do = "Execute"     -> Execute(step.link)
      [] step.do = "Justify"     -> Justify(step.link)
      [] step.do = "Finalize"    -> Finalize(step.checkpoint)
      [] step.do = "Sync"        -> \E anchor \in (IF step.anchor = {} THEN {disk.anchor} ELSE step.anchor) :
                                        Sync(step.certified, step.blocks, anchor, step.halted)
      [] step.do = "Report"      -> Report(step.checkpoint)
      [] step.do = "Skip"        -> Skip(step.checkpoint)
      [] step.do = "Accuse"      -> Accuse(step.first, step.second, step.culprits, FALSE)
      [] step.do = "Halt"        -> Accuse(step.first, step.second, step.culprits, TRUE)
      [] step.do = "Vote"        -> Vote(step.now, step.vote)
      [] step.do = "Propose"     -> Propose(step.vote)
      [] step.do = "Record"      -> SignerOnly(Record)
      [] step.do = "Send"        -> /\ SignerOnly(Send(step.vote))
                                    /\ Rule("an honest validator is never slashable", \A old \in sent : ~Offence(old, step.vote))
      [] step.do = "Close"       -> Close(step.now, step.slot, step.checkpoint)
      [] step.do = "Release"     -> Release(step.slot)
      [] step.do = "Stop"        -> Stop
      [] step.do = "ReplaceDisk" -> ReplaceDisk
      [] step.do = "Start"       -> Start(step)
      [] step.do = "Survey"      -> SignerOnly(Survey(step.slot))
      [] step.do = "LoseRecord"  -> SignerOnly(LoseRecord)
      [] step.do = "Rejoin"      -> GoOn(step.checkpoint, FALSE) /\ Rule("rejoining raises the marks", marks' = step.marks)
      [] step.do = "Resume"      -> GoOn(step.checkpoint, TRUE) /\ Rule("resuming raises the marks", marks' = step.marks)

(* TLC would build the traces anew at each use, so a register holds them.   *)
ASSUME TLCSet(2, Traces)
Steps == TLCGet(2)[trace]

Init == NodeInit /\ trace \in DOMAIN Traces /\ position = 1

Next ==
    /\ TLCSet(1, <<trace, position>>)
    /\ IF position > Len(Steps)
       THEN PrintT("accepted " \o ToString(trace)) /\ UNCHANGED <<node, trace, position>>
       ELSE (\E step \in {Steps[position]} : Take(step)) /\ position' = position + 1 /\ UNCHANGED trace

(* Stands in for Rule, and says which one a step broke.                     *)
LoudRule(name, holds) ==
    IF holds THEN TRUE
    ELSE ~PrintT("rejected " \o ToString(TLCGet(1)[1]) \o " " \o ToString(TLCGet(1)[2]) \o " " \o name)

(* Each step has one outcome, so this tells states apart at no cost.        *)
View == <<trace, position>>
=============================================================================
