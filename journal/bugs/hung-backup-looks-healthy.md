# A backup whose uploads hung was called healthy whenever its piece moved

**Found by** a developer, by reading, and then reproduced.

**How it showed.** Behind a gateway that answered no upload of data, `status` had no problem from 17 to 23 s, and again at 59 s.

**Cause.** Trouble belonged to a node, and the piece's next node had none until its own upload timed out.

**Fix.** A paused job stays so until a copy stores a file, ends, or has been active for 5 s without trouble.

**Test.** `TestABackupWhoseUploadsHangStaysPausedWhenItsPieceMoves`.
