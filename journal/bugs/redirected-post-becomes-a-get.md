# A redirected POST became a GET

It has no script. Found by a model that tested outgoing HTTP and sign-in.

**How it showed.** After a 302, the game got the 200 of a GET without the body. The manual's example would have marked the purchase as paid.

**Cause.** The library follows redirects as browsers do.

**Fix.** The sender follows only redirects that keep the method. Any other is the response. That includes a 303, which may lead to a receipt but just as well to a login page.
Repeating the POST after a 302 was rejected, since the service may have acted on the first.

**Cost.** A game that relied on the GET must fetch the `location` itself.

**Tests.** `a_redirect_is_followed_only_if_it_keeps_the_method`.
