# The scaffolding of the commands

The source had to shrink, and the aim for the commands, monitoring, administration, credentials, launcher, configuration and clients was 1,300 lines. They lost 271.

## What changed

Most operator commands had a decorator that named their option groups, parameters for the runtime and the configuration's path, an `as_json` parameter and a branch on it. A group is now part of a parameter's type (`runtime: OperatorRuntime`), and a command returns a `Result` with its JSON and its text (`cli/adapter.py`). That saved 268 lines. Commands that print while they run (`counts`, `restore`, `models approve`) keep their own `as_json`. A listing of every command's options, types, defaults, limits and help differs in one word, "server's" for "service's".

`feed init` and `models create-key` each appended a table to `dpsplit.toml`. Merging them showed a bug: `create-key` reset the file's mode to 0600, replaced a symbolic link, and failed above 64 KiB after it had written the key.

## What was rejected

| Option | Estimated gain | Why not |
| --- | --- | --- |
| Load each command's module on demand, and move its imports to the top | 150 lines | `COMMAND --help` would import the implementation: 0.6 to 1.1 s instead of 0.2 to 0.3 s, measured for four modules. `dpsplit --help` would need every module, which a camera's installation lacks. |
| Open the store's client as an option group | 30 lines | A command would wait for the store before it refuses a bad CSV file, and would prompt inside the event loop. |
| Write CSV from the rows of `counts --json` | 30 lines | The separate writer exists for speed, and no command was to get slower. |
| Render the text of the privacy report from a template | 50 lines | It only moves code into a data file. |
| Remove `fleet show` | 30 lines | It is the only view of the revocations after an operator's key is stolen. |
| Share a poller between `status` and the feed service | none | One takes a snapshot of all servers, and the other follows each server for incidents. |

The wrong guess was that planning and executing a restore, or local and remote enrolment, repeat each other. The plan only reads and checks, and both enrolments already end in `OperatorClient.enroll_devices`. Most of the rest is input checks, safety checks and the reading of earlier releases' files.

## Times

`python -m benchmarks.command_times start fleet --device-counts 4000` ran alternately before and after, on three cores of a machine with a load average of 20 to 55. The difference is within the noise.

| Total wall time | Before | After |
| --- | --- | --- |
| 64 `--help` calls | 18.0, 22.7, 20.1 s | 22.4, 19.5, 18.4 s |
| 55 commands and page requests | 127.7, 117.5, 120.9 s | 127.7, 120.7, 88.0 s |
