# A leader's book counted a child that was never saved

**Found by** a model-run engineer, in the outside check's run "Ten" on starved cores, as one break of `OWN_SIZE`. A leader that had just been cut from its peers showed 45 of another firm's bid as the desk's own.
It had planned that child, and the plan never committed. Its successor sent the order elsewhere.

**Cause.** A book counts a pending child that may have just arrived. A leader's pending children include those that it has only proposed, which cannot have left.

**Fix.** A pending child counts only if the committed ledger has it. It costs a look-up for each of the contract's pending children.

**Test.** `OwnOrdersTest.aChildThatIsNotYetSavedIsNoPartOfTheBook`.
