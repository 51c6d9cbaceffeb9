# A desk that meets an outage as it starts never announces itself

**Found by** a model that tested the clients. Three operators froze between the desk's claim and its announcement. The desk recovered and served, and `pay` on another machine later fenced it without `--take-over`.

**Cause.** The announcement was tried once, and a failure was only logged.

**Fix.** It is tried every second, until it is saved or the desk stops.

**Test.** `TestADeskThatMeetsAnOutageAsItStartsAnnouncesItselfLater`.

**Cost.** None.
