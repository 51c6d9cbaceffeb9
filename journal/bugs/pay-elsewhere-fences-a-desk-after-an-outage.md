# `pay` fenced a desk elsewhere when an outage ended

**Found by** a model that tested the desks.

**How it showed.** `pay --id` began in an outage, with no `--take-over`. The outage ended, and it claimed the chain from the running desk.

**Cause.** If it could not read where the desk runs, a given id went on to the writer all the same.

**Fix.** It then gives only an answer that its folder has, and is otherwise in doubt.

**Test.** `TestPayThatCannotAskForTheDeskClaimsNothing`.

**Cost.** Such a run must be repeated.
