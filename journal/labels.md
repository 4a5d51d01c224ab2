# Where labels live, and how a file becomes labels

## The problem

Nothing could select or sum cameras. A label table for 400,000 cameras is 18 MB of CSV. It must survive a restore, be read by monitors, who cannot read the store, and later carry settings for groups. Enrolling one camera must stay cheap.

## Options

| Option | Why not, or its cost |
| --- | --- |
| A field of each account | Accountants rewrite accounts every few minutes, so an import races with them. A scan of 400,000 accounts takes 6 to 7 s, for every query. |
| A field of each camera's lines and zones | A transaction has 32 keys, so an import takes 25,000 of them, and every edge would be told of a change that it does not need. |
| One compressed blob | Atomic and simple, but one enrolment rewrites megabytes, in the store and in the operator's change log. |
| **1,024 compressed buckets by the name's CRC-32** | An import is 36 transactions, and one camera is one small record. It is not atomic, but every row is checked first, and repeating it completes it. |

Only the last was built. The others were rejected by counting.

A bucket has a version number. A restore repeats logged changes in the order of the operators' clocks, and a later bucket contains every earlier change, so it keeps the highest version instead. The test gives one operator a clock that is 30 s fast.

The prefix is `labels/`, not `policy/`, which was the first choice: the store and every operator's command scan all of `policy/` for the fleet statement.

Feed services only relay the compressed buckets, and keep a copy for outages of the store. Clients select and group, and send each partition its devices' group numbers. So partitions know no labels, and all of them use one snapshot of the labels.

## Measured

`python -m benchmarks.label_cost`, 400,000 cameras with six columns, once, on two cores of a loaded shared Xeon:

| Command | Seconds |
| --- | --- |
| First import, which also checks that all are enrolled | 12.6 |
| The same file again | 8.8 |
| One district renamed, in the whole file | 7.1 |
| Export | 3.6 |
| One camera | 0.7 |

The unchanged import shows that most of the time is Python's work per row, not the store. It was not optimised further, since it is no critical path.

## Files as they are saved

Of 67 generated variants of a sample, 41 read like the original. 15 were refused with their cause, such as `#DIV/0!` as a latitude, or a row of totals. 6 changed a label on purpose, as an added column does. One ordinary form was refused, a coordinate written as `5.19607E+01`, and is now read. Four changed a value's spelling, such as `South` or `12.0`. Those stay as typed, because routes `7` and `07` can both exist, and a wrong merge is worse than two visible groups. A selection by a value that no camera has is an error, which names the closest one.

- A transit operator's own columns include `line`, `zone` and `direction`, which are also columns of the counts. Refusing those keys would have refused real files, so their columns get the prefix `label_`.
- Prefixing every cell that starts with `-` would turn each western longitude into text. A plain negative number is therefore not escaped.
- At enrolment an empty cell changes nothing, and at an import it removes the label. Replacing a board with an old fleet file should not erase later labels.

In a value, runs of white space become one space, and accents are stored in Unicode's NFC. A coordinate can have a decimal comma, and `N`, `S`, `E` or `W` in place of a sign. A camera has both coordinates or neither.
