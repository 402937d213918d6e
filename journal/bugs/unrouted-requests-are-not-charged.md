# Redirects and CORS preflights are not charged to their client

**Found by** a developer (a model), by reading.

**Symptom.** A client whose requests matched no route was never paced. By reading, the same held for a gateway's CORS preflights, and for the redirects of paths such as `//`.

**Cause.** Only a route's handler charged the rates, and the routers and the CORS policy answer before it.

**Fix.** The server's outermost handler charges every request that reached no route.

**Test.** `TestRequestsThatReachNoRouteAreReadAtTheIntakeRate`.

**Cost.** A browser's preflight counts as a request. It is cached for two hours.
