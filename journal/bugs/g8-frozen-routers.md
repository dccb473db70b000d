# Two frozen routers hid three working ones

**Found by** a model-run tester of the clients.

**How it showed.** With the first two of five routers frozen, `cancel` failed every time.

**Cause.** Two timeouts of 8 s used up the command's 15 s.

**Fix.** A call gives up only when each router has had its turn. A change also [looks for a working router](../dating-commands.md) first, and loses half a second to each frozen one.

**Cost.** With all routers frozen, a read waits 8 s for each.

**Test.** `CommandOutcomeTest.twoFrozenRoutersDoNotHideAThird`.
