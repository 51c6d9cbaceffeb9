# Bad input to the TypeScript client threw a TypeError, or ended the process

**Found by** a model that tested the TypeScript client.

**How it showed.** A missing address threw a TypeError. A number as `seen` was stored, and made `settle()` throw. A short note id ended Node.js.

**Cause.** Types were not checked, and requests were encoded in a microtask where nothing caught an error.

**Fix.** Each call checks its input before it stores anything. A frame that cannot be sent closes its connection. `settle()` reports a payment that is rejected, and goes on.

**Tests.** In `ts/test/outcomes.test.ts`, "bad input stores and sends nothing".

**Cost.** None.
