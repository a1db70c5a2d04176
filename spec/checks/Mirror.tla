------------------------------- MODULE Mirror -------------------------------
(* The signing record, its mirror in memory, and the file that it names.    *)
(* The marks are one number. Kills, reboots, backups and restores come      *)
(* between any two steps. A record that is lost stays so: Restarts has the  *)
(* way back. This module stands alone, and does not run Validator.tla.      *)
EXTENDS Integers

CONSTANTS Most, Dropped
VARIABLES record,  \* [marks, is_lost]
          is_copy, \* Whether it is in another file than the one that it names.
          mirror,  \* As the record, or NoMirror.
          backup, step, signed, was_restored,
          is_image \* The disk is an exact image that no mirror has yet put right.

Rule(name) == name \notin Dropped
Max(a, b)  == IF a > b THEN a ELSE b
NoMirror   == [marks |-> -1, is_lost |-> FALSE]
Blank      == [marks |-> 0, is_lost |-> FALSE]

Init == /\ record = Blank /\ is_copy = FALSE /\ mirror = NoMirror /\ backup = Blank
        /\ step = "down" /\ signed = 0 /\ was_restored = FALSE /\ is_image = FALSE

Judged == [marks   |-> IF Rule("the record is raised to the mirror") THEN Max(record.marks, mirror.marks) ELSE record.marks,
           is_lost |-> \/ record.is_lost
                       \/ mirror.is_lost /\ Rule("the mirror holds the loss too")
                       \/ is_copy /\ mirror.marks < record.marks /\ Rule("a copy with no mirror is lost")]

Open    == /\ step = "down" /\ step' = "opened" /\ mirror' = Judged
           /\ UNCHANGED <<record, is_copy, backup, signed, was_restored, is_image>>
Reflect == /\ step = "up" /\ ~record.is_lost /\ record.marks < Most /\ step' = "mirrored"
           /\ mirror' = IF Rule("each signature is mirrored") THEN [record EXCEPT !.marks = @ + 1] ELSE mirror
           /\ UNCHANGED <<record, is_copy, backup, signed, was_restored, is_image>>
Record  == /\ \/ step = "opened" /\ step' = "up" /\ record' = mirror
              \/ step = "mirrored" /\ step' = "recorded" /\ record' = [record EXCEPT !.marks = @ + 1]
           /\ is_copy' = FALSE /\ is_image' = (is_image /\ record'.marks < signed)
           /\ UNCHANGED <<mirror, backup, signed, was_restored>>
Sign    == /\ step = "recorded" /\ step' = "up" /\ signed' = Max(signed, record.marks)
           /\ UNCHANGED <<record, is_copy, mirror, backup, was_restored, is_image>>

Kill    == step' = "down" /\ UNCHANGED <<record, is_copy, mirror, backup, signed, was_restored, is_image>>
BackUp  == backup' = record /\ UNCHANGED <<record, is_copy, mirror, step, signed, was_restored, is_image>>
(* The case that is left is an image and a reboot, in either order.         *)
Reboot  == /\ step = "down" /\ mirror' = NoMirror /\ (Rule("the case that is left") => ~is_image)
           /\ UNCHANGED <<record, is_copy, backup, step, signed, was_restored, is_image>>
Restore == /\ step = "down" /\ record' = backup /\ was_restored' = TRUE
           /\ is_copy' \in BOOLEAN /\ is_image' = ~is_copy'
           /\ (Rule("the case that is left") /\ is_image' => mirror # NoMirror)
           /\ UNCHANGED <<mirror, backup, step, signed>>

Next == Open \/ Reflect \/ Record \/ Sign \/ Kill \/ BackUp \/ Reboot \/ Restore

NeverBehind  == step = "up" /\ ~record.is_lost => record.marks >= signed
(* No kill and no power cut needs an operator.                              *)
NoFalseAlarm == record.is_lost => was_restored
=============================================================================
