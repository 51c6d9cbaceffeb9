# Islands

Two bugs had one shape. [A kept note](bugs/one-kept-note-holds-all-history-hot.md) held all later history in the store, since a base must end before it. And [waiting payments](bugs/waiting-payments-need-an-archive.md) that filled a base
sent a laggard to the archives. In both, something that still waits was tied to all the history around it.

| Option | Why not, or why |
| --- | --- |
| Let a kept note go after so many transitions. | That loses an unhandled note at a takeover. |
| Send a base in parts. | The receiver must hold all parts before it skips, which may be gigabytes. Kept notes would need their transitions in it too. |
| Skip first, and owe the payments. | A missing output means "delivered" in several places, so one slip loses money. |
| Keep just those blocks in the store, and skip from one to the next. | Chosen. Each step is an ordinary base and page, and the blocks are the remnants that skips already leave. |

A base before an island cannot list spent ids, since the store no longer knows which came before it. So its horizon is above all dropped ids. If that lies in the future, no such base is given, and a kept note or a crowded payment holds later history in the store.

A node of the last release lets its kept notes go at every skip, and would send a base past an island in its store. So the nodes' protocol and the store's format each rose by one.

**Cost.** An island takes up to half a MiB. A standby whose oldest unhandled note is over 1,024 transitions and a hot window old reads that stretch of the chain from an archive.
Blocks that an earlier release has dropped do not come back.
