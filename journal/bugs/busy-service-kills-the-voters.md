# A busy service made the primary run out of sockets

Script: `busy-service-kills-the-voters`. Found by a model that tested outgoing HTTP and sign-in.

**How it showed.** A service answered on 8 connections and accepted no more. The primary went from 41 open files to 8,192 in 7 s and stopped, and then its successor did.

**Cause.** The HTTP library's pool starts a connection for each request, and uses a kept one if that comes free first. The new one went on connecting, outside any timeout.

**Fix.** A connection that is being made belongs to its attempt, and is dropped with it. A host has one look-up of its name at a time, which all who wait share.

| Option | Trouble |
| --- | --- |
| A timeout on connecting | The sockets are still the rate of requests times that timeout. |
| A semaphore in the connector | Connects that nobody needs queue in front of those that somebody does. |
| A connection for each attempt, without a pool | 56 of 64 attempts would time out at a service that can answer them all. |
| End the connect with its attempt | Chosen, and the only one built. |

The sender now uses hyper's client directly, since reqwest does not let its user race addresses.

**Cost.** A voter sets aside 192 files for each host, in place of 64.

**Tests.** `a_service_that_accepts_no_more_connections_costs_few_sockets`.
