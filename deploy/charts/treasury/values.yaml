# The image that you pushed, such as registry.example/noterelay:1.
image: ""
imagePullSecrets: []

# The files' text: --set-file network=network.toml --set-file account=treasury.toml.
network: ""
account: ""

tellers:
  # A Secret that holds the folder of the tellers' keys, and one that holds their token. Without the first, none run.
  keySecret: ""
  tokenSecret: ""
  # The id that 'noterelay account found' printed. The first start joins the tellers to that account for good.
  accountID: ""
  # Each is on a machine of its own. One is active for each teller, and the rest stand by.
  hosts: 2
  resources:
    requests: {cpu: "4", memory: 4Gi}
    limits: {memory: 4Gi}
  storage: {size: 50Gi, class: ""}
  # More of the pods' spec, such as nodeSelector or tolerations.
  pod: {}

# The desks by name, each of which has joined its treasury. For example:
#
#   payroll:
#     secret: payroll        # holds desk.key, token, and api.secret: 26 or more random letters and digits
#     flags: [--max-history-mib, "10240"]
#     software:              # containers beside the desk. The API is at 127.0.0.1:7500, and its secret in /api/secret.
#       - {name: trader, image: "registry.example/trader:1"}
#     pod: {}
desks: {}

# For each of them.
desk:
  resources:
    requests: {cpu: "1", memory: 2Gi}
    limits: {memory: 2Gi}
  storage: {size: 50Gi, class: ""}

monitoring:
  # For the Prometheus operator: a PodMonitor, and with --set-file monitoring.alerts=deploy/alerts.yml the rules.
  podMonitor: false
  alerts: ""
  labels: {}
