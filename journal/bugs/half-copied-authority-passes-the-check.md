# Half of a new authority passed the check

Found by a model that changed the authority with damaged files. After `add`, a node started with a `ca.key` that was cut within its second key, or with the
`ca.pem` from before. Only the first key was checked, so that node would have refused the others one step later, when they signed with the second.

Every key must now have its certificate, and a file that ends within a block is refused by name. `finish` therefore drops the old key before its certificate.
An old `ca.key` beside a new `ca.pem` passed at first, since `add` leaves just that if it breaks off. Now `node --check`, and so `rolling-restart`, refuses it and names both ways out.
A node still starts with those files, since they work until the switch. Test: `a_new_authoritys_certificate_without_its_key_fails_the_check`.

`finish` on keys that had never changed said that the old authority was shut out. A step that changes nothing now says so.
