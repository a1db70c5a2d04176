------------------------------- MODULE Remote -------------------------------
(* One signer and two nodes, each with a store of its own. A node may ask   *)
(* for anything, and may not know that its session is over. The signer may  *)
(* restart or lose its disk. A vote is one number here, with a branch, and  *)
(* a store is the highest such number that it covers (S7 to S10). Old disks *)
(* are left to Freshness.tla. To its peers each session is another run, as  *)
(* Witnesses.tla needs. Like Mirror.tla, this stands alone.                 *)
EXTENDS Rules

CONSTANTS Nodes, Most, Epochs

VARIABLES record,    \* At the signer: None, or its epoch and its mark.
          active,    \* The node that has the session, or None.
          nodes,     \* Each one's epoch and store, and its view of the record, which is None off duty.
          signed,    \* Every vote that has left the signer, with the epoch that its node meant.
          question,  \* None, or what had been signed when a starter asked.
          isMisled   \* Whether a starter has had an answer that leaves some of that out.

Init == /\ record = [epoch |-> 0, mark |-> 0] /\ active = None /\ signed = {} /\ question = None /\ isMisled = FALSE
        /\ nodes = [node \in Nodes |-> [epoch |-> 0, store |-> 0, view |-> None]]

(* Safety must not rest on when a session moves, so it moves at any time.   *)
(* The node that had it is not told.                                        *)
Seize(node) == /\ active' = node /\ nodes' = [nodes EXCEPT ![node].view = record]
               /\ UNCHANGED <<record, signed, question, isMisled>>

Restart == active' = None /\ record' \in {record, None} /\ UNCHANGED <<nodes, signed, question, isMisled>>

(* A hostile node says that its start has found a floor.                    *)
Begin(node) == /\ active = node /\ record = None /\ Rule("no node's word begins a record", FALSE)
               /\ record' = [epoch |-> nodes[node].epoch, mark |-> 0]
               /\ UNCHANGED <<active, nodes, signed, question, isMisled>>

(* The reply may be lost, which leaves the node's view as it was.           *)
Sign(node, number, branch) ==
    /\ record # None /\ Rule("only the session's node is served", active = node)
    /\ Rule("a request names its epoch", nodes[node].epoch = record.epoch)
    /\ number > record.mark /\ record' = [record EXCEPT !.mark = number]
    /\ signed' = signed \cup {[epoch |-> record.epoch, meant |-> nodes[node].epoch, number |-> number, branch |-> branch]}
    /\ \E view \in {record', None} : nodes' = [nodes EXCEPT ![node].view = view]
    /\ UNCHANGED <<active, question, isMisled>>

Fetch(node) == /\ nodes[node].store < Most /\ nodes' = [nodes EXCEPT ![node].store = @ + 1]
               /\ UNCHANGED <<record, active, signed, question, isMisled>>

Advance(node) == /\ nodes[node].epoch < Epochs /\ nodes' = [nodes EXCEPT ![node].epoch = @ + 1, ![node].store = 0]
                 /\ UNCHANGED <<record, active, signed, question, isMisled>>

(* The node shows the signer the handovers to its own epoch.                *)
Follow(node) ==
    /\ active = node /\ record # None /\ nodes[node].epoch # record.epoch
    /\ Rule("a signer never goes back an epoch", nodes[node].epoch > record.epoch)
    /\ record' = [epoch |-> nodes[node].epoch, mark |-> 0] /\ nodes' = [nodes EXCEPT ![node].view = record']
    /\ UNCHANGED <<active, signed, question, isMisled>>

Ask == question = None /\ question' = signed /\ UNCHANGED <<record, active, nodes, signed, isMisled>>

(* An honest node answers as a witness, by its view and its own store.      *)
Answer(node) ==
    LET own == nodes[node] IN
    /\ question # None /\ own.view # None /\ own.view.epoch = own.epoch
    /\ Rule("a node confirms its session after a starter's question", active = node)
    /\ Rule("a node answers only if its own store covers the record", own.store >= own.view.mark)
    /\ isMisled' = \E vote \in question : vote.epoch > own.epoch \/ (vote.epoch = own.epoch /\ vote.number > own.store)
    /\ question' = None /\ UNCHANGED <<record, active, nodes, signed>>

Next == \/ Restart \/ Ask
        \/ \E node \in Nodes : \/ Seize(node) \/ Begin(node) \/ Fetch(node) \/ Advance(node) \/ Follow(node) \/ Answer(node)
                               \/ \E number \in 1 .. Most, branch \in 0 .. 1 : Sign(node, number, branch)

NeverTwice == \A a, b \in signed : a.epoch = b.epoch /\ a.number = b.number => a.branch = b.branch
AsMeant == \A vote \in signed : vote.epoch = vote.meant
NeverMisled == ~isMisled
NoSecondEpoch == \A vote \in signed : vote.epoch = 0
=============================================================================
