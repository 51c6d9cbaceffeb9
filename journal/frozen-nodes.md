# Getting past a frozen node

## The problem

In `visits.json` the purchases of the two seconds around the freeze had a p99 of 0.7 to 1.9 s, and all others about 0.3. That alone missed the run's 500 ms.
A killed node closes its connections, and everybody acted on that. A frozen one does not, and four waits each had their own idea of when to give it up.
They were found by reading. The first three were then shown in the simulator or the pool's model.

| who waited | for what | how long |
| --- | --- | --- |
| A fetch, at another operator | The frozen owner's last transition, whose commit it had not announced. A teller writes nothing until that fetch returns, so no writer opened a new term. | 1.4 s |
| The stand-ins for outputs | The news that the owner had delivered them | 1.25 to 3.25 s |
| A long poll in the client | Its first ping | 0.4 s |
| A replica that lacked a lane's entry | The writer's own mail | 0.6 s |

## One rule

`Host.Gone` now says for all three waits in the node that a peer's work is for the others to finish. Either its connection has closed, or it has left a probe unanswered and given no sign for 250 ms and its round trip.
A node that runs sends a heartbeat at least for every second probe, whatever its loop and disk do, so that is the least that does not mistake slow for frozen. A wrong guess costs a change of term or a second copy.
So the test for a majority, where a wrong guess refuses writes, keeps its 600 ms. Only the first stand-in that is not gone hurries.

In the client, a request that may be held pings after a silence of half its age, from 150 to 400 ms. A busy mailbox's polls are always young, and an idle one's ping about as seldom as before.

| not built | why |
| --- | --- |
| The writer shows its certificate with its fetch | It mends one wait of the four, and adds 1 KB to a fetch. |
| An empty transition whenever a writer changes operator | The same, and a reader with no writer would still wait. |
| Heartbeats every 50 ms | It would save 100 ms more, and triple them on every link. |

`visits.json` at 5,500 a second, with 15,000 wallets, for 22 s, in turn on 32 cores. Times are in ms. One run of the new build never started, as the next section tells.

| | before, f9469241 | after, 427b636e |
| --- | --- | --- |
| Purchases' p99 in the worst second | 1,208; 1,049; 855 | 585, 583 |
| Purchases' p99 | 988, 738, 389 | 434, 386 |
| Verdicts' p99 | 738, 406, 262 | 255, 221 |

## The hang that was none

One earlier run had not ended in 95 s, and was mostly idle. We suspected wallets that wait out a timeout, and made four runs with fifty times the double spends and ten times the drops. All ended on time.
Then the time before the clock turned out to be 15, 15, 25, 42, 44 and over 85 s in six runs. The last was dumped. It was still in `prepare`, with the wages collected and no call to the network open.
The only slow step left there touches the load's heap, about 20 GiB, and a virtual machine's host supplies fresh pages slowly. The dump's frames outside the benchmark were not kept, so that is by elimination.
A run now logs that step. It took 6 to 14 s in six later runs.

## Browsers

A WebSocket does not show when the machine was reached, so a browser gave each dial 250 ms. It now saves how long each operator's handshake took, and waits twice that, from 50 to 250 ms.
A first visit still waits 250 ms. This was tested against scripted operators, and not timed in a browser.
