(** A signer's marks keep it clear of S5 across any number of crashes, whatever it is asked to sign.

    The steps restate those of Signer.tla. The disk is intact: checks/Restarts.tla covers one that is not. *)
From Coq Require Import Arith Bool Lia List.
Require Import Accountability.
Import ListNotations.

Inductive message := Vote (v : vote) | Proposal (block : checkpoint).

Definition Offence a b :=
  match a, b with
  | Vote a, Vote b => Conflict a b
  | Proposal a, Proposal b => a <> b /\ round a = round b
  | _, _ => False
  end.

Record marks := Marks { source : nat; target : nat; proposal : nat }.

Definition Higher a b := Marks (max (source a) (source b)) (max (target a) (target b)) (max (proposal a) (proposal b)).

Definition MarksOf m :=
  match m with Vote v => Marks (SourceNumber v) (TargetNumber v) 0 | Proposal b => Marks 0 0 (round b) end.

Definition Permits k m :=
  match m with
  | Vote v => (source k <=? SourceNumber v) && (target k <? TargetNumber v)
  | Proposal b => proposal k <? round b
  end.

Record state := State {
  memory : marks; unrecorded : list message;  (** Lost in a crash. *)
  disk : marks; recorded : list message;
  sent : list message
}.

Inductive Step : state -> state -> Prop :=
| Sign k u d r s m : Permits k m = true -> Step (State k u d r s) (State (Higher k (MarksOf m)) (m :: u) d r s)
| Save k u d r s m : In m u -> Step (State k u d r s) (State k u (Higher d (MarksOf m)) (m :: r) s)
| Send k u d r s m : In m r -> Step (State k u d r s) (State k u d r (m :: s))
(** A crash and a start. The marks go on from the record's, raised to any floor, on the disk too or not. *)
| Restart k u d r s floor saved :
    Step (State k u d r s) (State (Higher (Higher d saved) floor) [] (Higher d saved) r s).

Inductive Reachable : state -> Prop :=
| Init : Reachable (State (Marks 0 0 0) [] (Marks 0 0 0) [] [])
| Next a b : Reachable a -> Step a b -> Reachable b.

Definition Covers k m :=
  source (MarksOf m) <= source k /\ target (MarksOf m) <= target k /\ proposal (MarksOf m) <= proposal k.

Lemma marks_suffice k earlier new :
  Covers k earlier -> Permits k new = true -> ~ Offence earlier new /\ ~ Offence new earlier.
Proof.
  unfold Covers. destruct earlier, new; simpl; try tauto; rewrite ?andb_true_iff, ?Nat.leb_le, Nat.ltb_lt.
  - unfold Conflict, DoubleVote, Surrounds. intros. split; intros [[_ ?] | ?]; lia.
  - intros. split; intros [_ ?]; lia.
Qed.

Lemma no_offence_alone m : ~ Offence m m.
Proof. destruct m; simpl; [unfold Conflict, DoubleVote, Surrounds; intros [[? _] | ?]; [|lia] |]; tauto. Qed.

Lemma covers_higher a b m : Covers a m -> Covers (Higher a b) m.
Proof. unfold Covers. simpl. lia. Qed.

Lemma covers_own a m : Covers (Higher a (MarksOf m)) m.
Proof. unfold Covers. simpl. lia. Qed.

Definition Held x m := In m (unrecorded x) \/ In m (recorded x).

Definition Invariant x :=
  (forall m, Held x m -> Covers (memory x) m) /\ (forall m, In m (recorded x) -> Covers (disk x) m)
  /\ incl (sent x) (recorded x) /\ (forall a b, Held x a -> Held x b -> ~ Offence a b).

Lemma invariant_holds x : Reachable x -> Invariant x.
Proof.
  induction 1 as [|x y _ (in_memory & on_disk & on_record & clean) step].
  { unfold Invariant, Held, incl. simpl. tauto. }
  destruct step; unfold Invariant, Held, incl in *; simpl in *; (split; [|split; [|split]]); auto.
  - intros a [[<- | ?] | ?]; auto using covers_own, covers_higher.
  - intros a b [[<- | ?] | ?] [[<- | ?] | ?]; auto using no_offence_alone;
      solve [apply (marks_suffice k a m); auto | apply (marks_suffice k b m); auto].
  - intros a [? | [<- | ?]]; auto.
  - intros a [<- | ?]; auto using covers_own, covers_higher.
  - intros a b [? | [<- | ?]] [? | [<- | ?]]; auto.
  - intros a [<- | ?]; auto.
  - intros a [[] | ?]. auto using covers_higher.
  - auto using covers_higher.
  - intros a b [[] | ?] [[] | ?]. auto.
Qed.

Theorem never_slashable x a b : Reachable x -> In a (sent x) -> In b (sent x) -> ~ Offence a b.
Proof.
  intros reachable ? ?. destruct (invariant_holds x reachable) as (_ & _ & on_record & clean).
  apply clean; right; auto.
Qed.

(** An offence and a step as functions, which `cargo xtask proof` runs beside the TLA+ and the Rust. *)
Definition offends a b :=
  match a, b with
  | Vote a, Vote b => conflicts a b
  | Proposal a, Proposal b => negb (same a b) && (round a =? round b)
  | _, _ => false
  end.

Lemma offends_is_Offence a b : offends a b = true <-> Offence a b.
Proof.
  destruct a, b; simpl; try apply conflicts_is_Conflict; try easy.
  now rewrite andb_true_iff, negb_true_iff, <- not_true_iff_false, same_is_equal, Nat.eqb_eq.
Qed.

Lemma message_eq_dec (a b : message) : {a = b} + {a <> b}.
Proof. repeat decide equality. Defined.

Inductive move := sign (m : message) | record (m : message) | send (m : message) | restart (saved : marks).

Definition take '(State k u d r s) move :=
  match move with
  | sign m => if Permits k m then Some (State (Higher k (MarksOf m)) (m :: u) d r s) else None
  | record m => if in_dec message_eq_dec m u then Some (State k u (Higher d (MarksOf m)) (m :: r) s) else None
  | send m => if in_dec message_eq_dec m r then Some (State k u d r (m :: s)) else None
  | restart saved => Some (State (Higher (Higher d saved) saved) [] (Higher d saved) r s)
  end.

Lemma take_is_Step x move y : take x move = Some y -> Step x y.
Proof.
  destruct x as [k u d r s], move as [m|m|m|saved]; simpl;
    [destruct (Permits k m) eqn:? | destruct in_dec | destruct in_dec |]; intros [= <-]; now constructor.
Qed.

Print Assumptions never_slashable.
Print Assumptions offends_is_Offence.
Print Assumptions take_is_Step.
