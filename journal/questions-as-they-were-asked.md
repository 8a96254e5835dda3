# A question is answered as it was asked, or refused

Testers (models) showed that `count` gave another question's answer with status 0: a region's count that lacked a required day, and a day in UTC for one in New York.

## Which tables a requirement needs

| Option | Outcome |
|---|---|
| Any table with that day, as in 0.7.0 | One region's table stands in for another's. |
| Every combination of folders that occurs | A region that closed years ago refuses every total, and so does today, beside folders of hours. |
| **Each set, and each value of a folder that the question names** | Chosen. A total over regions that names none is still met by any of them, and the manual says to add `--by`. |

That alone would refuse `--by month` beside required days, since September has no days of August. A folder's column is passed over if it is a number and each step has just one of its values. That it be a number keeps out two regions that each lack the other's day.

## What a cell of time stands for

A file doesn't say whether `07:00` is an instant or an hour. The recipe of an Iceberg table does, but folders and other programs' tables have none, and one rule should serve all. So the column's name tells, as in `ts_month`, and otherwise the cells: dates are days, and whole hours are hours. A wrong guess only refuses, and the period's edge then chooses the same cells.

Only a bound inside a period that some cell has is refused, since any other gives the true answer. The check could not go where cells are compared with bounds: that code also compares two conditions' bounds with each other, and would have taken `dt>=2026-01-05` for a day that `dt<2026-01-05T07:00` cuts. `<=23:59:59` is how many people write a day's end, and its answer was right, so it still passes.

## Groups that follow a set

Refusing whenever no group has rows of two sets would refuse two days that share no campaign. A column that follows another has one value for each of the other's, which two ordinary days' campaigns never do. So that is required too. The search ends at the first cell with two groups, which is mostly the second row.
