# A FIX cancel took effect after its key was revoked

**Found by** a new test of every FIX request against a revocation.

**How it showed.** A cancel or a mass cancel that was waiting for a leader ended an order after the revocation.

**Cause.** Cancels are repeated after their session ends, and only the session checked the key.

**Fix.** Each attempt checks the key and its role.

**Cost.** A cancel that is unanswered at a revocation may be dropped, and must be sent again with a valid key.

**Test.** `AuditedMessageTest`, which also fails for a kind of request that it does not cover.
