------------------------------ MODULE Spreading ------------------------------
(* An endless run of rounds under Lanes.tla, in which a node wants one      *)
(* transfer paid. One lane is honest and one lies. In each round the liar   *)
(* has a new batch, and gives each validator any version of it or none. It  *)
(* may swallow parcels. Liars vote or abstain, and as leaders make an empty *)
(* block or none. The node does not lead, as is usual among many.           *)
(*                                                                          *)
(* It assumes, and does not show:                                           *)
(* - A round has time to assemble or push a body, and for `Fetchers` voters *)
(*   to fetch it. The others fetch too late to vote.                        *)
(* - A block with a quorum of votes is final, and blocks have room.         *)
(* - Complaints reach the next leader, which has seen the lost header, and  *)
(*   no honest voter is excused. They last one round here, and at least     *)
(*   four in the code. Two honest leaders in a row come in a batch's life.  *)
(* - The honest packer's shards reach any validators, and repair brings the *)
(*   rest within a round. Repair of the liar's batch may always fail, and   *)
(*   if it succeeds the liar might as well have sent that version.          *)
(* - Parcels between the honest arrive, quotas have room, the transfer does *)
(*   not expire, and the node avoids a packer for as long as it takes.      *)
EXTENDS Lanes

CONSTANTS Honest, Fetchers,
          Lifetime  \* The blocks after which a batch expires, and a node sends again what they left out.

VARIABLES turn, stage,
          having, pays, asked,  \* Who has this round's body, whether it has the transfer, and whom the others ask.
          holders, age,         \* Who has the honest lane's batch, and for how many blocks.
          parcel,               \* The node's: its lane, what has come of it, and the blocks since it went.
          complainers, isLost

vars == <<turn, stage, having, pays, asked, holders, age, parcel, complainers, isLost>>

Node    == 0  \* It is the honest packer too.
Leaders == <<1, 2, N - 1>>
Leader  == Leaders[turn]
Good    == 1
Bad     == 2

(* The liar always has another transfer of its own, so every round begins   *)
(* with the same ledger until the node's is paid.                           *)
Parent == [nonce |-> <<0, 0>>, balance |-> <<1, 1>>, key |-> <<"client", "liar">>]
Wanted == Signed("client", Transfer(1, 2, 0, 1, 0, 1))
Own    == Signed("liar", Transfer(2, 1, 0, 1, 0, 1))

(* A forged version is dropped, so it stands also for none.                 *)
Versions == [wanted |-> Wanted, own |-> Own, forged |-> [Own EXCEPT !.signature = Wanted.signature]]

(* What Lanes.tla makes of each shelf is worked out once. A shelf is a      *)
(* version of the liar's batch, and whether the honest batch is there.      *)
Shelves == (DOMAIN Versions) \X BOOLEAN

Holding(me, id, entry) == Check(Gather(me, id, Batch(0, <<entry>>)), id)

Served == Holding(Newcomer, Good, Wanted)
Voters == {[shelf |-> it, me |-> Holding(IF it[2] THEN Served ELSE Newcomer, Bad, Versions[it[1]])] : it \in Shelves}

Blocks == {[shelf |-> it.shelf, made |-> Propose(it.me, Parent, 2)] : it \in Voters}
Paying == {it.shelf : it \in {block \in Blocks : Spelled(Wanted) \in Items(block.made.header.body)}}

Agreeing ==
    UNION {{<<block.shelf, it.shelf>> :
                it \in {v \in Voters : Assemble(v.me, Parent, block.made.header, block.made.outline).valid # None}} :
           block \in Blocks}

(* So whoever is sent an honest leader's body finds it valid.               *)
ASSUME \A block \in Blocks, v \in Voters :
    Apply(v.me, Parent, block.made.header, block.made.header.body).valid = block.made.header

Parcel(lane, isAgain) == [lane |-> lane, isAgain |-> isAgain, fate |-> "unsent", blocks |-> 0]

Init ==
    /\ turn \in DOMAIN Leaders /\ stage = "spread" /\ having = {} /\ pays = FALSE /\ asked = 0 /\ holders = {} /\ age = 0
    /\ parcel \in {Parcel(lane, FALSE) : lane \in {Good, Bad}} /\ complainers = {} /\ isLost = FALSE

(* P3 and P4. A packer leaves out what a lane has already, unless that lane *)
(* has failed the node.                                                     *)
Spread(isShown) ==
    LET isAgain == parcel.isAgain /\ ~Rule("P3 what goes again is packed again", FALSE)
        packs   == parcel.fate = "unsent" /\ parcel.lane = Good /\ holders = {} /\ (isAgain \/ ~isShown)
    IN  /\ IF packs THEN \E reached \in SUBSET (Honest \ {Node}) : holders' = reached \cup {Node} ELSE UNCHANGED holders
        /\ parcel' = [parcel EXCEPT !.fate = IF @ = "seen" \/ isShown \/ holders' # {} THEN "seen" ELSE "unseen"]

(* C1, C3 and C4. Whoever cannot assemble the body complains.               *)
Lead(fed) ==
    LET ShelfOf(v) == <<fed[v], v \in holders'>>
    IN  \E failed \in {{v \in Honest : <<ShelfOf(Leader), ShelfOf(v)>> \notin Agreeing}} :
            /\ having' = IF MustPush(complainers, isLost) \/ Cardinality(failed) <= Fetchers THEN Honest ELSE Honest \ failed
            /\ complainers' = IF Rule("C4 a voter complains", FALSE) THEN {} ELSE failed
            /\ pays' = (ShelfOf(Leader) \in Paying)

Begin ==
    /\ stage = "spread" /\ stage' = "vote" /\ UNCHANGED <<turn, asked, age, isLost>>
    /\ IF Leader \in Honest
       THEN \E fed \in [Honest -> DOMAIN Versions] : Spread(fed[Node] = "wanted") /\ Lead(fed)
       ELSE \E isShown \in BOOLEAN : Spread(isShown) /\ having' \in {{}, Honest} /\ pays' = FALSE /\ complainers' = {}

(* P2. The courier watches a parcel until the node holds it in a batch,     *)
(* whatever the packer says, and the pool watches the blocks after that.    *)
Resent(blocks) ==
    LET lane  == IF Rule("P2 a packer that has failed is avoided", FALSE) THEN parcel.lane ELSE Good
        isDue == IF parcel.fate = "seen" THEN blocks = Lifetime /\ ~Rule("P2 what blocks leave out goes again", FALSE)
                 ELSE ~Rule("P2 what is in no batch goes again", FALSE)
    IN  IF isDue THEN Parcel(lane, TRUE) ELSE [parcel EXCEPT !.blocks = blocks]

End(blocks) ==
    LET isGone == holders = {} \/ age + blocks >= Lifetime
    IN  /\ stage' = "spread" /\ turn' = (turn % Len(Leaders)) + 1 /\ having' = {} /\ pays' = FALSE /\ asked' = 0
        /\ age' = IF isGone THEN 0 ELSE age + blocks
        /\ holders' = IF isGone THEN {} ELSE IF Rule("P6 a batch is repaired", FALSE) THEN holders ELSE Honest
        /\ parcel' = Resent(Min(Lifetime, parcel.blocks + blocks))

Count ==
    /\ stage = "vote" /\ UNCHANGED complainers
    /\ \/ Cardinality(having) < Quorum /\ isLost' = (isLost \/ Leader \in Honest) /\ End(0)
       \/ /\ Cardinality(having \cup (Validators \ Honest)) >= Quorum /\ stage' = "final" /\ isLost' = FALSE
          /\ UNCHANGED <<turn, having, pays, asked, holders, age, parcel>>

(* C3. A liar's answer changes nothing, as Validating shows.                *)
Fetch ==
    /\ stage = "final" /\ having # Honest /\ asked' = (asked + 1) % N
    /\ IF asked \in having /\ ~Rule("C3 a body that cannot be made is fetched", FALSE)
       THEN \E v \in Honest \ having : having' = having \cup {v} ELSE UNCHANGED having
    /\ UNCHANGED <<turn, stage, pays, holders, age, parcel, complainers, isLost>>

IsSettled == stage = "final" /\ having = Honest

Settle == IsSettled /\ IF pays THEN UNCHANGED vars ELSE End(1) /\ UNCHANGED <<complainers, isLost>>

Next == Begin \/ Count \/ Fetch \/ Settle

(* Steps go on. TLC checks that there always is one, so this is the weak    *)
(* fairness of Next, and much cheaper.                                      *)
Spec == Init /\ [][Next]_vars /\ []<><<stage' # stage \/ asked' # asked>>_vars

(* A run goes on only once every honest validator has the last final body.  *)
(* So this says too that each comes to have every such body, up to the one  *)
(* that pays.                                                               *)
IsPaid == <>(IsSettled /\ pays)

FinalIsHeld == stage = "final" => having # {}
=============================================================================
