# A half-closed web request got no answer

**Found by** a model testing proxies. None of 20 requests was answered when the client shut its sending side behind it.

**Cause.** To save handshakes, a port dropped any dialer that would send no more. On a plain port that dialer may have sent a whole request. Go's server also cancels such a request's context.

**Fix.** Only ports with TLS drop them. A page has the time of a handshake, whatever the caller does.

**Test.** `TestAHalfClosedRequestIsAnswered`.
