# B1055. `never_restored` vouched for a stale home once it had crossed a handover

**Fixed.** Found by an independent test of [B858](B858-a-standing-word-for-a-late-founder.md)'s fix, by a model.

**How it showed.** A founder's home was copied to a server, which signed and was then lost. The original was started, caught up over some handovers, and rightly waited for witnesses. Its operator restarted it, and it was then sure. Beside one image, it helped to give a second receipt for a nonce.

**Cause.** The setting passed over a blank record only in epoch 0, but such a record is carried into each later epoch, still blank.

**Fix.** It passes over a record that is blank in any epoch.

**Cost.** A validator that reboots between a handover and its first vote after it waits for witnesses as if the setting were off.

**Test.** `b1055_` in the signer's tests, seen to fail without the fix.
