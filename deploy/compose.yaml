# A trial network on one Linux machine: five operators, and a treasury with its tellers. Its money is for play.
# docs/deploying.md tells how to use it.
name: noterelay

x-trial: &trial
  image: noterelay:latest
  # Browsers give the wallet page its cryptography only on loopback or over HTTPS, so all share the machine's loopback.
  network_mode: host
  read_only: true
  cap_drop: [ALL]
  volumes: ["trial:/home"]
  environment: {NOTERELAY_NETWORK: net/network.toml, NOTERELAY_TOKEN: net/token}

x-server: &server
  <<: *trial
  restart: on-failure
  depends_on:
    setup: {condition: service_completed_successfully}

services:
  setup: {<<: *trial, command: dev up --dir net --desks 4 --set-up-only}
  operator-0: {<<: *server, command: node run --config net/operators/0/node-0/node.toml}
  operator-1: {<<: *server, command: node run --config net/operators/1/node-0/node.toml}
  operator-2: {<<: *server, command: node run --config net/operators/2/node-0/node.toml}
  operator-3: {<<: *server, command: node run --config net/operators/3/node-0/node.toml}
  operator-4: {<<: *server, command: node run --config net/operators/4/node-0/node.toml}
  tellers: {<<: *server, command: teller run --account net/treasury.toml --key net/tellers}
  # For 'docker compose run --rm noterelay COMMAND'.
  noterelay: {<<: *trial, profiles: [commands]}

volumes:
  trial:
