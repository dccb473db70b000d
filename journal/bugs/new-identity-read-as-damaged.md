# No router could read the identity that it had written

**Found by** all three model-run testers, minutes after the commit that raised the folder's version to 8. It was never released.

**How it showed.** A new cluster never became ready, and an upgraded one failed at its second start, with "identity is damaged".

**Cause.** `DataFolder` had its version twice: as a constant, and as the range `[1-7]` in the pattern that reads the file. The commit raised only the constant, and was pushed without running a test.

**Fix.** The pattern takes any number, since a later version is refused before it is matched.

**Test.** Any test that starts a router, such as `DataFolderTest`.
