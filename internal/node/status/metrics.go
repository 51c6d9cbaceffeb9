package status

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/protocol/mailbox"
)

// stateCollector reads the node's state when it is scraped, so that nothing is kept up to date between scrapes.
type stateCollector struct{ *Process }

// Describe sends nothing, because which gauges exist depends on the state.
func (stateCollector) Describe(chan<- *prometheus.Desc) {}

func (c stateCollector) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("noterelay_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	s, err := c.state(context.Background())
	gauge("ready", "Whether /readyz passes.", flag(err == nil && s.ready() == nil), nil)
	// A disk that is full or hung may be why the node has no state to tell.
	if usage, err := c.Disk.FS.GetDiskUsage(c.Disk.Data); err == nil {
		gauge("disk_free_bytes", "Room left on the data folder's disk.", float64(usage.AvailBytes), nil)
		gauge("disk_size_bytes", "The size of that disk.", float64(usage.TotalBytes), nil)
	}
	freeInodes, inodes := c.Disk.Inodes()
	gauge("disk_free_inodes", "How many more files that disk can hold.", float64(freeInodes), nil)
	gauge("disk_inodes", "How many it can hold in all, or 0 if it has no such limit.", float64(inodes), nil)
	room, roomErr := c.Disk.Room()
	full := roomErr == nil && room.Space != lane.Roomy || inodes > 0 && freeInodes == 0 || c.awaitsRoom.Load()
	gauge("disk_full", "Whether the disk lacks the bytes, inodes or quota for new notes.", flag(full), nil)
	ranOut := prometheus.NewDesc("noterelay_disk_ran_out_total", "Times that a write found no room, and so stopped the node or its start.", nil, nil)
	out <- prometheus.MustNewConstMetric(ranOut, prometheus.CounterValue, float64(c.ranOut.Load()))
	gauge("disk_hung", "Whether the node has waited so long for its disk that writes time out.", flag(c.stalled() > wire.DoubtAfter), nil)
	if err != nil {
		return
	}
	s.list(slices.Concat(askMembers(s.Node, func(m *member) []mailbox.Depth { return m.fullest(s.life) })...))
	for k, shards := range s.byLoop {
		gauge("loop_shards", "Shards in which one of this node's loops votes.", float64(shards), prometheus.Labels{"loop": strconv.Itoa(k)})
	}
	ability := outlook.Of(s.Network, s.Stance)
	gauge("shards_current", "Shards in which this node votes.", float64(max(s.current-s.Stance.Hung.Len(), 0)), nil)
	gauge("shards_wanted", "Shards that this node should hold.", float64(s.wanted), nil)
	gauge("shards_writable", "Shards in which this node votes, and reaches a majority.", float64(ability.Majority.Len()), nil)
	gauge("shards_taking_notes", "Those in which it has room for new notes, and so has that majority.", float64(ability.Notes.Len()), nil)
	fragile := ability.Notes.Len() - outlook.WithSpare(s.Network, s.Stance).Notes.Len()
	gauge("shards_without_spare", "Those in which it needs every operator that it can still count on.", float64(fragile), nil)
	gauge("lag_entries", "Lane entries that peers are known to hold, and this node lacks.", float64(s.Lag), nil)
	gauge("deepest_mailbox_notes", "Notes waiting in this node's fullest mailbox. Past a few thousand, it is an estimate.", float64(s.Deepest), nil)
	gauge("root_age_seconds", "How long the oldest commit that is not in a root has waited.", float64(s.RootAge)/1000, nil)
	for _, wait := range s.Tellers {
		gauge("oldest_order_seconds", "How long the oldest note in a teller's mailbox has waited at this node.",
			float64(wait.Millis)/1000, prometheus.Labels{"teller": wait.Teller.String()})
	}
	stored := s.storage
	gauge("store_bytes", "The size of the store, which holds what is live or recent.", float64(stored.hot), nil)
	gauge("archive_bytes", "The size of this node's packs.", float64(stored.archived), nil)
	gauge("archive_owed_chains", "Chains of which the archive has lost some history, and has yet to get it back.", float64(stored.owed), nil)
	gauge("archive_failing", "Whether the last check or write of the archive failed.", flag(stored.failing), nil)
	gauge("copy_lacking", "Whether this node is behind, or may lack history, by its own word. Only a check shows that it is whole.",
		flag(s.judge(&s.Health, s.wanted) != outlook.Unchecked), nil)
	if checked := s.checked.Load(); checked != nil {
		gauge("copy_check_age_seconds", "Since a check, as by 'node ready', last found this node's copy whole. Absent if none has since its start.",
			time.Since(*checked).Seconds(), nil)
	}
	if stored.hoursLeft != noEnd {
		gauge("disk_days_left", "Until the data folder's disk is low, at the last day's rate. Absent if it is not filling.", float64(stored.hoursLeft)/24, nil)
	}
	gauge("connections", "Open client connections.", float64(max(s.Server.Connections()-s.Server.Guests(), 0)), nil)
	gauge("connections_through_gateways", "Those that its gateways hold for it.", float64(s.Server.Guests()), nil)
	gauge("links_from_gateways", "Open links from gateways.", float64(s.Server.GatewayLinks()), nil)
	gauge("connections_limit", "The most client connections.", float64(s.MaxConnections), nil)
	gauge("revoked_tokens", "Revoked tokens that this node knows of.", float64(s.Loops.Revocations()), nil)
	gauge("web_certificate_expiry_timestamp_seconds", "When the certificate for browsers expires, or 0 if there is none.", float64(s.webExpiry.Load()), nil)
	var resumed float64
	if u := s.unvouched(s.life); u != nil {
		resumed = float64(u.At.Unix())
	}
	gauge("unproven_resume_timestamp_seconds", "When writes last resumed from a majority of disks that may be old, or on the word of a durable counter, or 0 if not since this start.", resumed, nil)
	gauge("operators_needed", "How many operators make a majority.", float64(s.Network.Majority()), nil)
	// An operator that this node already misses is not asked, or each scrape would wait for it.
	missed := func(id wire.NodeID) bool { return s.Stance.From(int(id.Operator)).Votes.Len() != s.voting() }
	others := s.gatherOperators(s.life, slices.DeleteFunc(s.Cluster.Contacts(), missed), peer.TopicHealth, &wish{})
	var voting float64
	for i, r := range s.byOperator(s.report, others) {
		// A node speaks for its siblings by gossip, which does not tell of one whose disk hangs.
		votes := s.votes(r) && !missed(wire.NodeID{Operator: uint8(i)})
		gauge("operator_voting", "Whether an operator answers this node, and votes in every shard.", flag(votes),
			prometheus.Labels{"operator": strconv.Itoa(i), "name": s.Network.Seat(i).Name})
		voting += flag(votes)
	}
	gauge("operators_voting", "How many operators do so.", voting, nil)
	gauge("operators", "How many operators the network has.", float64(len(s.Network.Operators)), nil)
}

func flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}
