# B859. One image that was found out kept everyone waiting after a power cut

**How it showed.** All four validators came back, one as an image. It saw its own later vote, gave its record up, and so no longer counted towards everyone. The chain waited for good.

**Cause.** The fix of [B853](B853-a-lost-disk-counted-for-everyone.md) took every missing record alike. But an image counts until it is found out, and finding out loses nothing.

**Fix.** It answers `Behind` with round 0. That is safe wherever counting the image was: while images and liars are under a quorum.

**Test.** `l12_witnesses.txt`, and the lab's `an_image_from_before_the_handover_comes_back_after_it`, which found it.
