# Credentials in endpoint URLs

**Problem.** An independent tester (a model) found the password of an endpoint's URL in the command line's errors, a
relayer's log and a metric label. Each printed `Endpoint.URL`.

| Option | Result |
|---|---|
| Call `url.Redacted` wherever a URL is printed | Every later message could leak again, and errors of libraries are out of reach. |
| Filter all output | It misses metric labels and the errors that programs get from the SDK. |
| Separate the credentials when the URL is parsed (chosen) | The URL that all other code sees has none. |

Text that does not parse has no structure to separate, so `baseurl.Redact` hides everything between a colon and the
last `@` of a line. That was not enough for two inputs. `http://user:12/secret@host` parses, with the password as port and
path, so an `@` in a path is now refused. A comma in a password splits an entry of `gateways` into parts that have no
`@`, so an invalid URL is named by its position whenever its list has credentials.
