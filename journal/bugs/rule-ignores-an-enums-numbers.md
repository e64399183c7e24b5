# A rule ignored an enum's numbers

**Found by** a model that tried other systems' reported faults, and by one that followed leads, as `rule-on-a-numbered-enum-shows-secrets`.

**How it showed.** With `enum Rank { Leader = 3, Officer = 2, Member = 1 }`, the rule `rank >= 'Officer'` showed the officers' note to a member and hid it from the leader. `ORDER BY`, `MIN` and `MAX` were wrong too.

**Cause.** Queries used the sort keys of stored indexes, which go by a variant's position. Rust goes by its number.

**Fix.** Queries have their own key, in which a variant stands as the rank of its number. Stored keys are unchanged. The two are the same bytes for an enum that is written in order.
For any other, a search takes no range and no order from an index. That matters although ordered indexes refuse such a column, because the primary key breaks their ties.
All three SDKs sort lists by the numbers too. The scenario `06-lists-in-order` required the order by position, and now requires this one.

Turning ranges into sets of variants was not tried: it does nothing for payloads, nested enums or a comparison of two columns.

**Cost.** Each enum that a query compares takes two passes over its variants. A client of a7d56ffb gets a list's right rows, but still sorts them by position.

**Tests.** views `shuffling_an_enums_variants_changes_no_answer_and_no_cache` and `a_publish_that_only_renumbers_an_enum_changes_what_its_rule_shows`.
