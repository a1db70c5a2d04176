(** `cargo xtask proof` writes what the Rust makes of some small cases as Cases.v, and what TLC makes of
    replay/Signatures.tla as Behaviours.v. The proofs' definitions must give the same. *)
From Coq Require Import List.
Require Import Accountability Signing Cases Behaviours.

Definition table {A B C} (f : A -> B -> C) rows columns := map (fun row => map (f row) columns) rows.

Definition marks_after moves :=
  let start := State (Marks 0 0 0) nil (Marks 0 0 0) nil nil in
  option_map disk (fold_left (fun x move => match x with Some x => take x move | None => None end) moves (Some start)).

Theorem definitions_agree :
  Quorums = map (fun n => Quorum n :: Third n :: nil) Sizes
  /\ Conflicts = table conflicts Votes Votes
  /\ DoubleProposals = table (fun a b => offends (Proposal a) (Proposal b)) Blocks Blocks
  /\ Permitted = table (fun k v => Permits k (Vote v)) SomeMarks Votes
  /\ Raised = table (fun k v => Higher k (MarksOf (Vote v))) SomeMarks Votes
  /\ map snd Forks = map (fun row => is_fork (fst row)) Forks
  /\ map (fun row => Some (snd row)) Behaviours = map (fun row => marks_after (fst row)) Behaviours.
Proof. vm_compute. repeat split. Qed.

Print Assumptions definitions_agree.
