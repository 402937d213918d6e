# A wait stayed at the only gateway while that withheld a state

- **Found by:** an independent tester (a model).
- **How it showed:** `transfer --wait=credited` returned two minutes after the credit, although validators were listed.
- **Cause:** A demoted gateway still ranked before every validator.
- **Fix:** In Go, `SelectEndpoint` already ranked the previous endpoint last. TypeScript left the only gateway only if that also ignored probes; each replacement now asks the validators too.
- **Test:** `sdk/typescript/test/outage.test.ts`.
