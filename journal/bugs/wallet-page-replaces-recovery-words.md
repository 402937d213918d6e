# The wallet page replaced the recovery words without notice

**Found by** an independent tester (a model), in Chromium.

**Symptom.** A user created a key, noted the words, went back, and created again. The page showed other words, and only a checkbox checked them. The paper did not restore the key that was then funded.

**Cause.** Each click generated a key, and nothing compared it with the backup.

**Fix.** A page load has one set of words. Before it stores the key, the page hides them and asks for three at random positions, which also detects the words of an earlier page load.

**Test.** The first case of `examples/wallet/test/wallet.test.ts`.

**Cost.** One more step in the setup.
