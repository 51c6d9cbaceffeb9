#!/usr/bin/env bash
# As superseded-apply-leaves-a-desk-leaving.sh, but the desk has made a payout, so its first try sends that sum to an heir.
BEQUEST=1 exec bash "$(dirname "$0")/superseded-apply-leaves-a-desk-leaving.sh"
