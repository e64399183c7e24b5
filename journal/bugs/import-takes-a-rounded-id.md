# An import took a rounded ID, and a span of hours

Script: `csv-import-takes-a-rounded-id`. A model that tested from other projects' bug reports found it, and gave the others as leads.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `76561198000000128.0` was stored from CSV, though it stood for another ID | Only JSON's numbers were held to 2^53 | Text with a decimal mark is too. Taking digits that no float has would not do, since programs print a float's shortest form. |
| `"1,0000"` was stored as 1 | Only a group of three digits was doubted | Without a decimal comma, three or more zeros after a comma are refused. `"7,00"` is no grouping, and is still taken. |
| `2027-01-31 18:00-20:00` was a time at an offset of -20 hours | The library takes offsets of up to 26 hours | An offset must be a multiple of 15 minutes from -12 to +14 hours. Before 1980, local mean times make it any under 16 hours. |
| `--time-zone Europe/Paris` needed the system's zones, which Windows lacks | None were bundled | They are bundled everywhere, since small containers lack them too. The system's come first. |

`2027-01-31 09:00-11:00` is a real time in Samoa, so it is still read as one.

**Tests.** `a_doubtful_value_is_named_and_an_option_settles_it`, and `zones_are_bundled_and_every_offset_that_one_has_had_is_taken`.
