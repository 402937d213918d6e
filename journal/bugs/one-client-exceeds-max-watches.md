# One client that connects first holds several times `--max-watches`

**Found by** an independent tester (a model).

**Symptom.** With `--max-watches 1000`, one address opened 2,000 sockets and then started one watch on each. It held 2,000.

**Cause.** The only watch of an open socket was exempt from both the total and the client's half, because a wallet is refused when it connects and then no more.

**Fix.** That watch is refused once its client holds half. It may still exceed the total, up to the limit of connections, which is 4,096 higher. The manual now states that exception.

**Test.** `TestOpenSocketsOfOneClientGetHalfOfTheWatches`.

**Cost.** The online wallets behind one address can be refused on their open sockets, once they hold half of a gateway's watches.
