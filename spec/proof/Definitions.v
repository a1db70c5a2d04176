(** `cargo xtask proof` writes what the Rust makes of some small cases as Cases.v. The proofs' definitions
    must give the same, and so must Definitions.tla. *)
From Coq Require Import List.
Require Import Accountability Signing Cases.

Definition table {A B C} (f : A -> B -> C) rows columns := map (fun row => map (f row) columns) rows.

Theorem definitions_agree :
  Quorums = map (fun n => Quorum n :: Third n :: nil) Sizes
  /\ Conflicts = table conflicts Votes Votes
  /\ Permitted = table (fun k v => Permits k (Vote v)) SomeMarks Votes
  /\ Raised = table (fun k v => Higher k (MarksOf (Vote v))) SomeMarks Votes.
Proof. vm_compute. repeat split. Qed.

Print Assumptions definitions_agree.
