# Questions that can only give 0

## The problem

`count` printed 0 with exit status 0 for three kinds of mistake: two conditions in one `--where` (`country=de,campaign=mail`), two that exclude each other
(`--where country=de --where country=fr`), and a retention curve (`--set a:dt=1 --set 'b:dt>1' --of 'a & b' --by dt`). Each 0 was true of what was typed, and was not what was meant.

## Values

| Option | Outcome |
|---|---|
| List the joiners to refuse, as 0.6.0 did | It passed 11 of 11 other joined forms that were tried. |
| Refuse a value that no cell has | `day=12` before that day's load is an honest 0, and scripts ask such things. |
| **An unquoted value is one plain token** | Chosen. What nobody thought of is refused, and quotes are the way on. `Trinidad and Tobago` now needs them. |

`%` is not plain, since it is SQL's wildcard. Nor are the empty value, which is what an unset variable gives, and `null` and `@null`, which people copy from SQL and from `--by`'s output.

A tester then found plain tokens that mislead: `mobile=1` among `true` and `false`, `dt=2026-1-5`, and `hour>=09:00`, which took hour 7 by its bytes. So a value must have the type that all of its column's cells have.
A check of each cell alone would refuse `campaign=mail` wherever one campaign is called `7`. This one does depend on the tables, and `--as C=bytes` lifts it.
The refusal first advised that option, which brought back the very counts that it had stopped. It now shows a cell, and asks for the value in that form.

The check also refused `n!=all` among numbers, which leaves out a row of totals that only some tables have. A word with no digit is no spelling of a number, so that passes, except among cells of just 0 and 1, where `on!=true` is the old mistake.

## Forms

`FutileQuestions` looks only at the question, so the same question is never refused on one day and answered on the next. It judges one condition's value by another with the code that judges cells, so `--as` holds there too.

For `--by`, the first idea was to refuse only what is 0 in every group. That misses the nearest forms: with `b:dt>=1` the first day has a count and the others 0, and `b - a` gives each day's whole count for its new users.
So the rule is that sets which `&` or `-` compare have the same conditions on a `--by` column. It also refuses a few sound questions, whose condition can move to `--where`.

It can't see a `--by` column that merely follows a set's column, such as `day` beside `dt`. Refusing whenever no group has rows in both sets would catch that, but would refuse two days that honestly share no campaign. [A narrower check](questions-as-they-were-asked.md#groups-that-follow-a-set) came later.

`CountChecks` holds the refusals against a search through every row that its random conditions tell apart.
