# B867. The Rust client showed a URL's key if a gateway repeated it

**How it showed.** A gateway refused a request in the API's form, and quoted its path. Every command printed that, with the customer's key. So did the parser's error for an answer that was such a string.

**Cause.** A server's words were passed on as they came.

**Fix.** The URL's secrets are taken out of a refusal's message, as the SDK does. A parser's error quotes no string.

**Test.** `b867_…`, in the command line's `secrets`.

**Found by** an independent test of the clients, by a model.
