# Review of the tests in guards.md

Each replacement is as strict as the test that it replaced. No limit, timing, workload or seed was eased.

- The rows that now require a doubt name the same members as the faults did, and also require that there is no report.
- `TestEachQuestionOfAGuardHasEveryOperatorCompareAgain` takes any copy but `whole` for a new question, where it took only `behind`. An archive that awaits its listing is `ailing`, and the test still requires that nobody is counted.
- The script for the charts takes the step that the chart names. It also passes from the charts of `c3bb6bc6`.
