# The hash of an empty key let in a caller with no secret

**Found by** a model-run tester who followed up leads.

**How it showed.** A script hashed an unset variable, and gave that hash to an operator. A request with an empty key then turned on the desk's kill switch.

**Cause.** Only a key that was given in the clear had its length checked. A hash shows no length.

**Fix.** The length is checked where a key is presented, over HTTP and FIX, so it does not matter how the hash got in. The hashes of nothing and of a bare line ending are also refused, so that the script's author hears of the slip.

**Cost.** A desk that used a key of under 16 characters must replace it before the upgrade.

**Test.** `RevokedKeyTest.aKeyThatIsTooShortIsNobodysEvenIfTheDeskHasItsHash` and `theHashOfNoKeyIsRefused`, and `SessionTest.aKeyThatIsTooShortLogsNobodyOn`.
