# `verifyRecord` accepted an owner for which anyone can sign

**Found by** a model tester of clients, by reading. Go's `Record.Verify` had the same fault.

**Cause.** ZIP 215 accepts a trivial signature for a public key of small order. Writers refused such owners, but the functions that verify a record from another source did not.

**Fix.** Both refuse it. Repair still copies such a record, because stores must converge.

**Tests.** `TestVerifyRefusesAnOwnerForWhichAnyoneCanSign`, and "rejects an owner for which anyone can sign" in JavaScript. The test of the cofactor had used such an owner, and builds its signature with a real key instead.

**Cost.** JavaScript decodes one more point for each record.
