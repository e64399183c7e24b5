# A call's first failure raised no alert

Found by a model that read the rules. A series of `call_errors_total` appears with its first count, so `rate` stays at 0 until a later scrape sees another.
The rule now also takes a series that is new. Exporting zeros would have needed three series for each of a game's calls.
