# `--cors-origin` accepted a mistyped scheme

**Found by.** A model that reviewed the code and the journal.

**Symptom.** With `htps://wallet.example` the gateway started, and silently refused the page.

**Cause.** Any scheme was accepted, because web views define their own, such as `capacitor`.

**Fix.** A scheme one edit from `http` or `https` is refused, as are `ws` and `wss`. That missed `hptts`, so a scheme that has only the letters of `https` is refused too. A list of allowed schemes would lock out applications.

**Test.** `TestOriginIsNormalizedOrRefused`.
