//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
)

func address(host int) string { return fmt.Sprint("10.0.0.", 10+host) }

// on makes a command run in a host's network namespace.
func on(host int, args ...string) []string {
	return append([]string{"nsenter", fmt.Sprint("--net=/run/netns/host", host)}, args...)
}

// makeSwitch makes the bridge that joins the hosts and the load. It has no route to anywhere else.
func makeSwitch() error {
	if err := command(`link set lo up
		link add switch address 02:00:00:00:00:01 type bridge
		address add 10.0.0.1/24 dev switch
		link set switch up
		netns add first`, "ip", "-batch", "-"); err != nil { // the first namespace sets up their folder, which must not race
		return err
	}
	return command(`table bridge faults {
		chain cut { type filter hook prerouting priority 0; }
		chain loss { type filter hook prerouting priority 1; }
	}`, "nft", "-f", "-")
}

// plug gives a host a new network stack, which knows no connection.
func plug(host int) error {
	if err := command(fmt.Sprintf(`netns add host%[1]d
		link add port%[1]d type veth peer name eth0 address 02:00:00:00:01:%02[1]x netns host%[1]d
		link set port%[1]d master switch up`, host), "ip", "-batch", "-"); err != nil {
		return err
	}
	return command(fmt.Sprintf("link set lo up\naddress add %s/24 dev eth0\nlink set eth0 up", address(host)), on(host, "ip", "-batch", "-")...)
}

func unplug(host int) error {
	return command(fmt.Sprintf("link delete port%[1]d\nnetns delete host%[1]d", host), "ip", "-batch", "-")
}

func set(members []int) string {
	var addresses []string
	for _, host := range members {
		addresses = append(addresses, address(host))
	}
	return "{" + strings.Join(addresses, ",") + "}"
}

// drop replaces a chain's rules, in one transaction.
func drop(chain string, matches ...string) step {
	script := "flush chain bridge faults " + chain + "\n"
	for _, match := range matches {
		script += fmt.Sprintf("add rule bridge faults %s %s drop\n", chain, match)
	}
	return func() error { return command(script, "nft", "-f", "-") }
}

func between(from, to []int) string { return "ip saddr " + set(from) + " ip daddr " + set(to) }

// cut replaces the last cut or mute. The load still reaches every side.
func cut(sides ...[]int) step {
	var matches []string
	for i, side := range sides {
		matches = append(matches, between(side, slices.Concat(slices.Concat(sides[:i]...), slices.Concat(sides[i+1:]...))))
	}
	return drop("cut", matches...)
}

// mute is a cut in one direction.
func mute(from, to []int) step { return drop("cut", between(from, to)) }

// lose drops a share of what the hosts send, and replaces the last loss.
func lose(from []int, percent int) step {
	if percent == 0 {
		return drop("loss")
	}
	return drop("loss", fmt.Sprintf("ip saddr %s numgen random mod 100 < %d", set(from), percent))
}
