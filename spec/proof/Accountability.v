(** Accountable safety, for any number of validators and rounds.

    The definitions restate those of Rules.tla under the same names. Two things are proved: a fork
    leaves two conflicting certificates with at least [Third] common signers, and comparing a new
    certificate with its neighbours finds a conflict whenever there is one. *)
From Coq Require Import Arith Bool Lia List.

(** S2, S3, S4. *)
Record checkpoint := Checkpoint { round : nat; hash : nat }.
Definition Genesis := {| round := 0; hash := 0 |}.

Inductive vote := JustifyVote (source target : checkpoint) | FinalizeVote (target : checkpoint).

(** S5. *)
Definition SourceNumber v :=
  match v with JustifyVote s _ => 2 * round s | FinalizeVote c => 2 * round c end.
Definition TargetNumber v :=
  match v with JustifyVote _ t => 2 * round t | FinalizeVote c => 2 * round c + 1 end.

Definition DoubleVote a b := a <> b /\ TargetNumber a = TargetNumber b.
Definition Surrounds a b := SourceNumber a < SourceNumber b /\ TargetNumber b < TargetNumber a.
Definition Conflict a b := DoubleVote a b \/ Surrounds a b \/ Surrounds b a.

Lemma checkpoint_eq_dec (a b : checkpoint) : {a = b} + {a <> b}.
Proof. repeat decide equality. Defined.

(** The same as a function, which `cargo xtask proof` runs beside the TLA+ and the Rust. *)
Lemma vote_eq_dec (a b : vote) : {a = b} + {a <> b}.
Proof. repeat decide equality. Defined.

Definition conflicts a b :=
  let surrounds a b := (SourceNumber a <? SourceNumber b) && (TargetNumber b <? TargetNumber a) in
  (if vote_eq_dec a b then false else TargetNumber a =? TargetNumber b) || (surrounds a b || surrounds b a).

Lemma conflicts_is_Conflict a b : conflicts a b = true <-> Conflict a b.
Proof.
  unfold conflicts, Conflict, DoubleVote, Surrounds. rewrite !orb_true_iff, !andb_true_iff, !Nat.ltb_lt.
  destruct (vote_eq_dec a b); rewrite ?Nat.eqb_eq; intuition congruence.
Qed.

Section Fork.
  (** Validators are numbered below [N], and [signed] says who signed what. It is arbitrary:
      nobody is assumed honest. *)
  Variable N : nat.
  Variable signed : vote -> nat -> bool.

  (** S1. *)
  Definition Quorum := (2 * N + 2) / 3.
  Definition Third := 2 * Quorum - N.

  Definition count (member : nat -> bool) := length (filter member (seq 0 N)).
  Definition HasQuorum v := Quorum <= count (signed v).
  Definition Culprits a b := count (fun validator => signed a validator && signed b validator).

  Lemma Third_is_a_third : N <= 3 * Third.
  Proof.
    unfold Third, Quorum.
    pose proof (Nat.div_mod (2 * N + 2) 3). pose proof (Nat.mod_upper_bound (2 * N + 2) 3). lia.
  Qed.

  Lemma overlap (p q : nat -> bool) l :
    length (filter p l) + length (filter q l) <= length l + length (filter (fun x => p x && q x) l).
  Proof. induction l as [|x l]; simpl; [|destruct (p x), (q x); simpl]; lia. Qed.

  Lemma quorums_share_a_third a b : HasQuorum a -> HasQuorum b -> Third <= Culprits a b.
  Proof.
    unfold HasQuorum, Culprits, Third, count. intros.
    pose proof (overlap (signed a) (signed b) (seq 0 N)) as shared. rewrite seq_length in shared. lia.
  Qed.

  (** [Descends root c]: certified links lead from [root] to [c]. *)
  Inductive Descends (root : checkpoint) : checkpoint -> Prop :=
  | itself : Descends root root
  | link s t : Descends root s -> round s < round t -> HasQuorum (JustifyVote s t) -> Descends root t.

  Definition Justified := Descends Genesis.
  Definition Finalized c := Justified c /\ HasQuorum (FinalizeVote c).
  Definition Fork a b := Finalized a /\ Finalized b /\ ~ Descends a b /\ ~ Descends b a.

  Definition Evidence := exists a b, HasQuorum a /\ HasQuorum b /\ Conflict a b.

  (** Walk down the other branch. One of its links ends in the round of [c], or jumps over it. *)
  Lemma later_checkpoints_descend c d :
    Finalized c -> Justified d -> round c <= round d -> Descends c d \/ Evidence.
  Proof.
    intros [c_justified c_final] d_justified.
    induction d_justified as [|s t s_justified IH forward certified]; intros not_earlier.
    - destruct c_justified; [left; constructor | simpl in *; lia].
    - destruct (le_lt_dec (round c) (round s)) as [above | below].
      { destruct (IH above); [left; eapply link; eauto | now right]. }
      destruct (Nat.eq_dec (round c) (round t)) as [same_round | jumps].
      + destruct (checkpoint_eq_dec c t) as [-> | different]; [left; constructor | right].
        destruct c_justified as [|parent c _ _ c_certified]; [simpl in *; lia|].
        exists (JustifyVote parent c), (JustifyVote s t). repeat split; auto.
        left. split; [congruence | simpl; lia].
      + right. exists (JustifyVote s t), (FinalizeVote c). repeat split; auto.
        right. left. split; simpl; lia.
  Qed.

  Theorem accountable_safety c d :
    Fork c d ->
    exists a b, HasQuorum a /\ HasQuorum b /\ Conflict a b /\ Third <= Culprits a b /\ N <= 3 * Culprits a b.
  Proof.
    intros (c_final & d_final & not_cd & not_dc).
    assert Evidence as (a & b & a_quorum & b_quorum & conflict).
    { destruct (Nat.le_ge_cases (round c) (round d)) as [order | order].
      - destruct (later_checkpoints_descend c d c_final (proj1 d_final) order); tauto.
      - destruct (later_checkpoints_descend d c d_final (proj1 c_final) order); tauto. }
    pose proof (quorums_share_a_third a b a_quorum b_quorum). pose proof Third_is_a_third.
    exists a, b. repeat split; auto. lia.
  Qed.
End Fork.

(** A fork as a function of the certified votes, which `cargo xtask proof` runs beside the TLA+. *)
Definition same a b := if checkpoint_eq_dec a b then true else false.

Fixpoint descends fuel votes root c :=
  same root c || match fuel with
                 | 0 => false
                 | S fuel => existsb (fun v => match v with
                                               | JustifyVote s t => same t c && (round s <? round t) && descends fuel votes root s
                                               | FinalizeVote _ => false
                                               end) votes
                 end.

Definition is_fork votes :=
  let below a b := descends (round b) votes a b in
  existsb (fun a => existsb (fun b => match a, b with
                                      | FinalizeVote a, FinalizeVote b =>
                                          below Genesis a && below Genesis b && negb (below a b) && negb (below b a)
                                      | _, _ => false
                                      end) votes) votes.

Lemma same_is_equal a b : same a b = true <-> a = b.
Proof. unfold same. destruct (checkpoint_eq_dec a b); intuition congruence. Qed.

Section Certified.
  Variables (N : nat) (signed : vote -> nat -> bool) (votes : list vote).
  Hypothesis certified : forall v, In v votes <-> HasQuorum N signed v.

  Lemma descends_is_Descends root fuel :
    forall c, round c <= fuel -> descends fuel votes root c = true <-> Descends N signed root c.
  Proof.
    induction fuel as [|fuel IH]; intros c enough; simpl; rewrite orb_true_iff, same_is_equal; split.
    - intros [-> | [=]]. constructor.
    - destruct 1; [auto | lia].
    - intros [-> | ([s t|] & held & found)%existsb_exists]; [constructor | | discriminate].
      rewrite !andb_true_iff, same_is_equal, Nat.ltb_lt in found. destruct found as [[-> ?] ?].
      apply link with s; [apply IH; [lia|] | | apply certified]; assumption.
    - destruct 1 as [|s t]; [auto | right]. apply existsb_exists. exists (JustifyVote s t).
      rewrite !andb_true_iff, same_is_equal, Nat.ltb_lt, certified, IH by lia. auto.
  Qed.

  Lemma is_fork_is_Fork : is_fork votes = true <-> exists a b, Fork N signed a b.
  Proof.
    unfold is_fork, Fork, Finalized, Justified. rewrite existsb_exists. split.
    - intros ([|a] & a_held & ([|b] & b_held & found)%existsb_exists); try discriminate. exists a, b.
      rewrite !andb_true_iff, !negb_true_iff, <- !not_true_iff_false, !descends_is_Descends in found by lia.
      rewrite <- !certified. tauto.
    - intros (a & b & fork). rewrite <- !certified in fork. exists (FinalizeVote a). split; [tauto|].
      apply existsb_exists. exists (FinalizeVote b).
      rewrite !andb_true_iff, !negb_true_iff, <- !not_true_iff_false, !descends_is_Descends by lia. tauto.
  Qed.
End Certified.

(** [near] is a neighbour of [new] if no held vote's target lies strictly between theirs. *)
Definition Between x low high := TargetNumber low < TargetNumber x < TargetNumber high.
Definition Neighbour held new near :=
  In near held /\ forall x, In x held -> ~ Between x near new /\ ~ Between x new near.

Lemma between_or_neighbour held new old :
  (exists x, In x held /\ (Between x old new \/ Between x new old))
  \/ (forall x, In x held -> ~ Between x old new /\ ~ Between x new old).
Proof.
  induction held as [|y held [(x & ? & ?) | none]].
  - right. intros x [].
  - left. exists x. simpl. auto.
  - assert ((Between y old new \/ Between y new old) \/ (~ Between y old new /\ ~ Between y new old))
      as [? | ?] by (unfold Between; lia).
    + left. exists y. simpl. auto.
    + right. intros x [<- | ?]; auto.
Qed.

Theorem neighbours_suffice held new old :
  (forall a b, In a held -> In b held -> ~ Conflict a b) ->
  In old held -> Conflict old new -> exists near, Neighbour held new near /\ Conflict near new.
Proof.
  intros consistent.
  remember ((TargetNumber old - TargetNumber new) + (TargetNumber new - TargetNumber old)) as gap eqn:is_gap.
  revert old is_gap. induction gap as [gap IH] using lt_wf_ind. intros old is_gap old_held conflict.
  destruct (between_or_neighbour held new old) as [(x & x_held & between) | none].
  - (* A vote in between conflicts too, and is nearer. *)
    pose proof (consistent old x old_held x_held) as peaceful.
    assert (~ Surrounds old x /\ ~ Surrounds x old) as apart by (unfold Conflict in peaceful; tauto).
    eapply IH with (old := x); [| reflexivity | assumption |]; unfold Between, Surrounds in *; [lia|].
    right. unfold Surrounds. destruct conflict as [[_ ?] | [[? ?] | [? ?]]]; lia.
  - exists old. split; [split|]; assumption.
Qed.

(** `cargo xtask proof` requires each of these to print "Closed under the global context". *)
Print Assumptions accountable_safety.
Print Assumptions neighbours_suffice.
Print Assumptions conflicts_is_Conflict.
Print Assumptions is_fork_is_Fork.
