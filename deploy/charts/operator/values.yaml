# The image that you pushed, such as registry.example/noterelay:1.
image: ""
imagePullSecrets: []

# The network file's text: --set-file network=network.toml. A change restarts the nodes in turn.
network: ""

# A Secret that holds operator.key.
keySecret: ""

# Give this at the one install that founds a new network. Upgrades ignore it.
founding: false

nodes:
  # Each node's host:port, at which clients and the other operators reach its Service. At least one is a seed.
  # Add new ones at the end. Remove only the last, and only after 'noterelay node retire'.
  addresses: []
  # Set udp if your balancer takes TCP and UDP on one port. Wallets then cost a third fewer packets, and reach you sooner.
  # It is off because a balancer that cannot do so serves neither.
  service: {type: LoadBalancer, annotations: {}, udp: false}
  resources:
    requests: {cpu: "4", memory: 4Gi}
    limits: {memory: 4Gi}
  # The loops of each node, up to 8. With 0 it is half of the cores that it requests.
  loops: 0
  storage: {size: 500Gi, class: ""}
  # More lines for node.toml, such as "memory_mib = 2048".
  settings: ""
  # More of the pods' spec, such as nodeSelector or tolerations.
  pod: {}

archive:
  # A bucket, such as https://s3.eu-west-1.amazonaws.com/BUCKET, and a Secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
  bucket: ""
  secret: ""
  # With no bucket, each node gets a volume.
  storage: {size: 1Ti, class: ""}

durableCounter:
  # True states that no backup, snapshot or restore ever includes the volumes named counter-*, and turns the counter on.
  # A restored counter can lose notes. See "A durable counter" in docs/runbook.md.
  neverRestored: false
  # True accepts that, after a power cut of all, writes wait for every operator. A founding needs one of the two.
  none: false
  storage: {size: 1Gi, class: ""}

web:
  # A Secret of the type kubernetes.io/tls. With it, the nodes and gateways serve browsers on this port of their Services.
  tlsSecret: ""
  port: 7403
  # The signed names of the desks: --set-file web.directory=directory.json.
  directory: ""

gateways:
  replicas: 0
  # From the folder that 'noterelay gateway new' made: --set-file gateways.config=gateway.toml, and a Secret that holds gateway.key.
  config: ""
  keySecret: ""
  port: 7400
  service: {type: LoadBalancer, annotations: {}, udp: false}
  resources:
    requests: {cpu: "2", memory: 2Gi}
    limits: {memory: 2Gi}
  pod: {}

monitoring:
  # Only this namespace may reach the admin ports, which tell whose mailboxes are deepest.
  namespace: monitoring
  # For the Prometheus operator: a PodMonitor, and with --set-file monitoring.alerts=deploy/alerts.yml the rules.
  podMonitor: false
  alerts: ""
  labels: {}
