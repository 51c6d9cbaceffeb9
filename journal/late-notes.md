# Old notes are given late

**Problem.** A sender dates its note, and only the archive knows whether an old one is spent. So a stranger chose how long a teller's pages took.

Only the last option was built.

| option | verdict |
| --- | --- |
| Read the index in parallel | It moves the limit. One default token can send 5,000 notes a second, which is 150 reads at once. |
| Charge the sender for a search at admission | Four other operators must still search, tokens add up, and a transition's outputs cannot be refused. |
| Leave them out, and begin the pass again, as after a failed search | Each new pass reads all the junk before it reaches a fresh note. |
| **A second cursor** | Chosen, for fetches that follow a mailbox. One that drains it needs every note anyway. |

A cursor has three numbers, and released clients pass on just those. To pack a fourth into the session would leave too few bits to tell another node's cursor, which could then skip notes.
So the session becomes a random handle, and the node remembers 4,096. A forgotten one starts from the front, which repeats notes and skips none.

A pass still ends only when it has given all that it owed. What comes meanwhile belongs to the next, so a flood cannot keep a pass open for ever.

Four other things had to change with it:

- The searches use a second allowance of the reader's token. With the first, the flood made the teller's other calls busy. With one for each mailbox, a token could take all the archive's places.
- The replica tells the term's owner which old notes it found unspent. Voters already take one operator's word for that.
- A standby's look passes over unjudged notes, which the sweep then judges. A model testing the fix found that it still waited, so that a takeover took 10.5 s and not 1.8.
  Another then found that one failing archive hid a lone old payment from it. So a look that meets only unjudged notes asks the other operators too.
- A desk's sweep of old money waited for a page that was not cut short. It now also needs one that has passed over nothing.
