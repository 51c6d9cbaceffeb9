# Ending each simulated run with a cash-out

**Problem.** The economy's oracle checked that all money adds up. Money in an account that nobody can use adds up too, so it passed with four bugs that stranded some.

| option | verdict |
| --- | --- |
| List the kinds of account that must be empty | It had one such line, for other treasuries' desks. It finds only the kinds that someone has thought of. |
| Have every owner move its money to the bank, by the means that its programs have | Chosen. What is left over is a bug, whatever its kind. |
| Add the new roles to the existing runs | That would change every seed. They are a third kind of run, and the cash-out comes after all the earlier checks. |

It excuses suspense, what abandoned desks held, and the accounts of forgers that never read their notes. With either of `31ef0d4c`'s rules for leavers or former banks put back, it fails, as two deliberate breaks show.
The check was also copied into the tree of `31ef0d4c`, with that release's rules and oracle, less the two steps that it lacks: vacating, and a recovered desk's request.
Of seeds 1 to 20, it failed in 8 plain runs and in 19 with changing roles, each time as "stranded".
In 2,700 runs it found [one more kind](bugs/foreign-desks-old-debt-stays-in-the-total.md).

**Limits.** A desk's survey of its old chain and a wallet's conversion are not in the simulator. The client's tests and the stored releases cover those.
