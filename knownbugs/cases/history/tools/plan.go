//go:build ignore

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

const readyWithin = 45 * time.Second

// A Plan causes faults, one episode at a time, and records what the clients may expect meanwhile.
// No episode has more than two operators lose data.
type Plan struct {
	*Cluster
	random *rand.Rand
	faults []string
	holds  time.Duration

	retiring []*Node // which are never ready
}

var episodes = map[string]func(*Plan){
	"calm":     func(p *Plan) { p.hold() },
	"minority": (*Plan).minority,
	"swap":     (*Plan).swap,
	"third":    (*Plan).third,
	"outage":   (*Plan).outage,
	"blackout": (*Plan).blackout,
	"inturn":   (*Plan).inTurn,
	"star":     (*Plan).star,
	"churn":    (*Plan).churn,
	"pair":     (*Plan).pair,
	"move":     (*Plan).move,
	"laggard":  (*Plan).laggard,
	"stagger":  (*Plan).stagger,
	"darkness": (*Plan).darkness,
	"together": (*Plan).together,
	"fourlast": (*Plan).fourLast,
}

var faults = map[string]func(p *Plan, victims []*Node){
	"kill":     func(_ *Plan, v []*Node) { each(v, (*Node).kill) },
	"stop":     func(_ *Plan, v []*Node) { each(v, func(n *Node) { n.stop(); n.backUp() }) },
	"pause":    func(_ *Plan, v []*Node) { each(v, (*Node).pause) },
	"reboot":   func(_ *Plan, v []*Node) { each(v, (*Node).reboot) },
	"powercut": func(_ *Plan, v []*Node) { each(v, (*Node).cutPower) },
	"wipe":     func(_ *Plan, v []*Node) { each(v, (*Node).wipe) },
	"restore":  func(_ *Plan, v []*Node) { each(v, func(n *Node) { n.kill(); n.restore() }) },
	"reimage":  func(_ *Plan, v []*Node) { each(v, func(n *Node) { n.reboot(); n.restore() }) },
	"isolate":  func(p *Plan, v []*Node) { p.cut(v, p.but(v), 100); p.cut(p.but(v), v, 100) },
	"unplug":   func(p *Plan, v []*Node) { p.cut(v, p.but(v), 100); p.cut(p.but(v), v, 100); p.hide(v) },
	"mute":     func(p *Plan, v []*Node) { p.cut(v, p.but(v), 100) },
	"deaf":     func(p *Plan, v []*Node) { p.cut(p.but(v), v, 100) },
	"lossy":    func(p *Plan, v []*Node) { p.cut(v, p.but(v), 25); p.cut(p.but(v), v, 25) },
	"hide":     func(p *Plan, v []*Node) { p.hide(v) },
	"split": func(p *Plan, v []*Node) {
		siblings := p.nodes(v[0].operator)
		p.cut(v, siblings, 100)
		p.cut(siblings, v, 100)
	},
}

func (p *Plan) run(names []string, until time.Duration) {
	for p.record.now() < until {
		p.phase(majority, "all are well", 0, 1, 2, 3, 4)
		p.sleep(1, 3)
		episodes[pick(p.random, names)](p)
		if !p.heal() || !p.awaitVotes() {
			return
		}
	}
	p.phase(majority, "all are well", 0, 1, 2, 3, 4)
}

func pick[T any](random *rand.Rand, list []T) T { return list[random.IntN(len(list))] }

func (p *Plan) phase(kind, text string, healthy ...int) {
	fmt.Printf("%6.1f s  %-8s %s\n", p.record.now().Seconds(), kind, text)
	p.record.add(Entry{Kind: kindPhase, Start: p.record.now(), Outcome: kind, Text: text, Operators: slices.Clone(healthy)})
}

func (p *Plan) sleep(least, most float64) {
	time.Sleep(time.Duration((least + p.random.Float64()*(most-least)) * float64(time.Second)))
}

// hold lasts long enough for a call to time out.
func (p *Plan) hold() { p.sleep(p.holds.Seconds(), p.holds.Seconds()+3) }

func (p *Plan) but(nodes []*Node) []*Node {
	return slices.DeleteFunc(p.nodes(), func(n *Node) bool { return slices.Contains(nodes, n) })
}

// strike gives some operators one of these faults each. Unless whole is set, it may strike a single node.
func (p *Plan) strike(victims []int, among []string, whole bool) (do func(), text string) {
	var steps []func()
	for _, operator := range victims {
		nodes, name := p.nodes(operator), pick(p.random, among)
		if !whole && p.random.IntN(2) == 0 {
			nodes = []*Node{pick(p.random, nodes)}
		}
		steps, text = append(steps, func() { faults[name](p, nodes) }), text+fmt.Sprintf("%s %v ", name, nodes)
	}
	return func() {
		for _, step := range steps {
			step()
		}
	}, strings.TrimSpace(text)
}

func (p *Plan) revive(nodes []*Node) { each(nodes, func(n *Node) { n.start(); n.resume() }) }

func (p *Plan) await(nodes []*Node) bool {
	late := p.awaitReady(nodes, readyWithin)
	if late != nil {
		p.record.add(Entry{Kind: kindStuck, Start: p.record.now(), Text: fmt.Sprintf("nodes %v are not ready after %v", late, readyWithin)})
	}
	return late == nil
}

func (p *Plan) heal() bool {
	p.mend()
	p.revive(p.nodes())
	return p.await(p.but(p.retiring))
}

// minority strikes one or two operators.
func (p *Plan) minority() {
	order, count := p.random.Perm(operators), 1+min(p.random.IntN(4), 1)
	do, text := p.strike(order[:count], p.faults, false)
	p.phase(majority, text, order[count:]...)
	do()
	p.hold()
}

// pair gives the same fault to the node with the same number at two operators. Those hold the same shards.
func (p *Plan) pair() {
	order, name, index := p.random.Perm(operators), pick(p.random, p.faults), p.random.IntN(len(p.nodes(0)))
	victims := []*Node{p.nodes(order[0])[index], p.nodes(order[1])[index]}
	p.phase(majority, fmt.Sprint(name, " ", victims), order[2:]...)
	faults[name](p, victims[:1])
	faults[name](p, victims[1:])
	p.hold()
}

// stagger kills one node of every operator, and at most two with the same number. Unless load has moved them, all shards keep a majority.
func (p *Plan) stagger() {
	var victims []*Node
	for i, operator := range p.random.Perm(operators) {
		victims = append(victims, p.nodes(operator)[i%len(p.nodes(operator))])
	}
	p.phase(unsure, fmt.Sprint("kill ", victims))
	each(victims, (*Node).kill)
	p.sleep(1, 1)
	if _, err := p.status(); err == nil {
		p.phase(majority, fmt.Sprint("kill ", victims))
		p.hold()
	}
}

// status fails unless every shard has a majority.
func (p *Plan) status() (json []byte, err error) {
	return exec.Command(p.program, "status", "--network", p.dir+"/network.toml", "--token", p.dir+"/token", "--json").Output()
}

// move has all operators retire a node and then add it again. Each time, two of them are struck while the shards move.
func (p *Plan) move() {
	if len(p.nodes(0)) == 1 {
		return
	}
	var leavers []*Node
	for operator := range operators {
		leavers = append(leavers, pick(p.random, p.nodes(operator)))
	}
	retire := func(timeout string) func(*Node) {
		return func(n *Node) {
			out, err := exec.Command("timeout", timeout, p.program, "node", "retire", "--config", n.config()).CombinedOutput()
			if err != nil && timeout != "1" {
				p.record.add(Entry{Kind: kindStuck, Start: p.record.now(), Text: fmt.Sprintf("node %v has not retired: %.300s", n, out)})
			}
		}
	}
	disturb := func(what string) bool {
		p.phase(majority, fmt.Sprint(what, leavers), 0, 1, 2, 3, 4)
		p.sleep(1, 2.5)
		order := p.random.Perm(operators)
		do, text := p.strike(order[:2], p.faults, false)
		p.phase(majority, what+"and "+text, order[2:]...)
		do()
		p.hold()
		return p.heal() && p.awaitVotes()
	}
	p.retiring = leavers
	each(leavers, retire("1"))
	if disturb("retiring ") {
		each(leavers, retire("60"))
		each(leavers, func(n *Node) { n.stop(); n.wipe(); must(os.RemoveAll(n.home + "/backup")); n.start() })
		p.retiring = nil
		disturb("adding ")
	}
}

// awaitVotes waits until `status` says that every operator votes in every shard.
func (p *Plan) awaitVotes() bool {
	var out []byte
	for began := time.Now(); time.Since(began) < 2*readyWithin; time.Sleep(200 * time.Millisecond) {
		out, _ = p.status()
		if strings.Count(string(out), `"voting":true`) == operators {
			return true
		}
	}
	p.record.add(Entry{Kind: kindStuck, Start: p.record.now(), Text: "not all operators vote: " + string(out)})
	return false
}

// swap strikes two operators, and two others as soon as the first are ready again.
func (p *Plan) swap() {
	order := p.random.Perm(operators)
	for range 2 {
		do, text := p.strike(order[:2], p.faults, false)
		p.phase(majority, text, order[2:]...)
		do()
		p.hold()
		if !p.heal() {
			return
		}
		order = append(order[2:], order[:2]...)
	}
}

// laggard makes the majority need an operator that has just come back, over links that lose packets.
func (p *Plan) laggard() {
	order := p.random.Perm(operators)
	late := p.nodes(order[2])
	p.phase(majority, fmt.Sprint("kill ", late), order[0], order[1], order[3], order[4])
	each(late, (*Node).kill)
	p.hold()
	p.phase(unsure, "changing places")
	each(p.nodes(order[:2]...), (*Node).kill)
	p.cut(p.but(late), late, 6)
	p.revive(late)
	p.sleep(1, 1)
	p.phase(majority, fmt.Sprintf("%v are killed, and %d is back over a link that loses 6%%", order[:2], order[2]), order[3:]...)
	p.hold()
}

// third restarts or reboots a third operator while two are down.
func (p *Plan) third() {
	order := p.random.Perm(operators)
	do, text := p.strike(order[:2], []string{"kill", "stop", "pause", "reboot"}, true)
	p.phase(majority, text, order[2:]...)
	do()
	p.sleep(2, 6)
	do, more := p.strike(order[2:3], []string{"kill", "stop", "reboot", "reboot"}, false)
	p.phase(unsure, text+", then "+more)
	do()
	p.sleep(0, 3)
	p.revive(p.nodes(order[2]))
	if p.await(p.nodes(order[2])) {
		p.phase(majority, text+", and back from "+more, order[2:]...)
		p.hold()
	}
}

// outage takes the majority away, without loss of data.
func (p *Plan) outage() {
	order, count := p.random.Perm(operators), 3+p.random.IntN(3)
	do, text := p.strike(order[:count], []string{"kill", "pause", "isolate", "mute", "deaf"}, true)
	p.phase(unsure, text)
	do()
	p.phase(noMajority, text, order[count:]...)
	p.hold()
	p.phase(unsure, "healing")
}

// darkness cuts every link, also between siblings. If the nodes do not all vote afterwards, it runs `node recover`.
func (p *Plan) darkness() {
	p.phase(unsure, "all links are cut")
	p.cut(p.nodes(), p.nodes(), 100)
	p.phase(noMajority, "all links are cut", 0, 1, 2, 3, 4)
	p.hold()
	p.phase(unsure, "healing")
	p.mend()
	p.sleep(6, 6)
	p.awaitReady(p.nodes(), 10*time.Second)
	if _, err := p.status(); err != nil {
		p.record.add(Entry{Kind: kindStuck, Start: p.record.now(), Text: "there is no majority after the links are back"})
		p.phase(unsure, "node recover")
		each(p.nodes(), func(n *Node) {
			_ = exec.Command("timeout", "60", p.program, "node", "recover", "--config", n.config()).Run()
		})
	}
}

// blackout cuts the power of all, and the disks of up to two do not survive it.
func (p *Plan) blackout() {
	do, text := p.strike(p.random.Perm(operators)[:p.random.IntN(3)], []string{"wipe", "restore"}, false)
	p.phase(unsure, "all lose power; "+text)
	each(p.nodes(), (*Node).cutPower)
	do()
	p.sleep(0, 2)
}

// inTurn reboots all operators one after another, and brings back the last three.
func (p *Plan) inTurn() {
	order := p.random.Perm(operators)
	p.phase(unsure, fmt.Sprint("reboots in the order ", order))
	for _, operator := range order {
		each(p.nodes(operator), (*Node).reboot)
		p.sleep(0.4, 0.8)
	}
	p.resumeWith(order[2:])
}

// together stops all operators at once, and brings back any three without a reboot.
func (p *Plan) together() {
	back := p.random.Perm(operators)[:3]
	p.phase(unsure, "all stop together")
	each(p.nodes(), (*Node).stop)
	p.resumeWith(back)
}

// fourLast reboots one operator and then the other four at once, and brings back any four.
func (p *Plan) fourLast() {
	order, back := p.random.Perm(operators), p.random.Perm(operators)[:4]
	p.phase(unsure, fmt.Sprintf("%d reboots, and then the rest", order[0]))
	each(p.nodes(order[0]), (*Node).reboot)
	p.sleep(0.4, 0.8)
	each(p.nodes(order[1:]...), (*Node).reboot)
	p.resumeWith(back)
}

func (p *Plan) resumeWith(back []int) {
	p.revive(p.nodes(back...))
	if p.await(p.nodes(back...)) {
		p.phase(majority, fmt.Sprint("back again: ", back), back...)
		p.hold()
	}
}

// star leaves one operator that reaches two more, and no other link between operators.
func (p *Plan) star() {
	order := p.random.Perm(operators)
	p.phase(majority, fmt.Sprintf("only %d reaches %v", order[0], order[1:3]), order[0])
	for i, a := range order {
		for j, b := range order {
			if i != j && (min(i, j) != 0 || max(i, j) > 2) {
				p.cut(p.nodes(a), p.nodes(b), 100)
			}
		}
	}
	p.hold()
	p.phase(unsure, "healing")
}

// churn strikes two operators' nodes again and again, without waiting for them to recover.
func (p *Plan) churn() {
	order := p.random.Perm(operators)
	for range 8 {
		do, text := p.strike([]int{order[p.random.IntN(2)]}, p.faults, false)
		p.phase(majority, "churn: "+text, order[2:]...)
		do()
		p.sleep(0, 1.5)
		p.mend()
		p.revive(p.nodes())
		p.sleep(0.05, 1)
	}
}
