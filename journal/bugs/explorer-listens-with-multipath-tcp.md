# The explorer asks for Multipath TCP, on which Linux 5.15 cannot start it

**Found by** a model that reviewed the code.

**Symptom.** A client with Multipath TCP got such a connection from `proofrelay explorer`. By reading, Linux 5.15 refuses `TCP_NODELAY` on that listener, which ends the command. No such kernel was available.

**Cause.** The command opened its own listener, with Go's defaults.

**Fix.** It opens the same listener as a gateway.

**Test.** `TestExplorerDoesNotListenWithMultipathTCP`.

**Cost.** None.
