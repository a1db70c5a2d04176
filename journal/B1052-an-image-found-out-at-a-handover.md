# B1052. An image that was found out as an epoch closed kept everyone waiting

**Fixed.** Found by an independent test of [B859](B859-an-image-that-was-found-out.md)'s fix, by a model.

**How it showed.** The power failed while a closing block was justified and not final. All four validators came back, one as an image. The closing block became final, and then nothing more did until operators vouched.

**Cause.** The image gave its record up, and rejoined on a trailing block. That record had no witness, so it was not carried ([B242](B242-a-record-with-no-witness.md)). In the new epoch the validator answered as a wiped one does, and did not count towards everyone.

**Fix.** A sound record that stayed behind for want of a witness answers as an image that was found out does. It still signs nothing.

**Why that is safe.** Such a record was made by a start that had its witnesses in the earlier epoch. So no quorum had crossed by then, and whatever its disk had lost was not of the new epoch. If keys of the earlier epoch lied to it, it is one more image, and the rule bears those up to a quorum.

**Test.** `b1052_` in the replica's `cluster`, seen to fail without the fix.
