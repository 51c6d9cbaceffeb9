# Steps through several releases, for scripts that have sourced lib.sh.
NEW=$NOTERELAY
# use RELEASE makes that the program of all later commands, and "new" the one under test. nodes_to also restarts the nodes with it.
use() { [ $1 = new ] && NOTERELAY=$NEW || NOTERELAY=$RELEASES/$1/noterelay; }
nodes_to() { use $1; rm -rf onlooker; stop TERM 0 1 2 3 4; start 0 1 2 3 4; ready 0 1 2 3 4 || broken "$FAULTS"; }
# rehost restarts the tellers' host, whose pid is in HOST, with the program in use.
rehost() { kill $HOST; wait $HOST; "$NOTERELAY" teller run --account net/treasury.toml --key tellers --state host 2>>host.log & HOST=$!; }
