# Required: the image that you built from deploy/Dockerfile, and the secret with the world's keys.
image: ""
keysSecret: ""
imagePullSecrets: []

# The host names that players dial.
names: []
# A TLS secret for those names, which browsers need. Without it, clients must trust the world's ca.pem.
certificateSecret: ""

# Founds an empty world on installing, unless the disks hold one. Turn it off to restore a backup.
found: true

# Further keys of every node's file, such as `sign_in.guests: true`. Give a list or a table as a string of TOML.
settings:
  log.format: json

voters:
  # Adds a fourth pod, which takes the seat of a voter that stays away.
  spare: false
  storage: 20Gi
  storageClass: ""
  # A voter takes the limit on its memory as the limit on the world's size.
  resources:
    requests: { cpu: "2", memory: 4Gi }
    limits: { memory: 4Gi }
  # Turn this off only for trials: two voters on one machine are lost together.
  onSeparateMachines: true
  # What `worldkeep status` calls their region, and the labels of the machines that are in it.
  region: ""
  nodeSelector: {}

# Pods that keep the log without a vote, numbered from 11. They get the voters' storage and resources,
# since they may be promoted.
copies:
  replicas: 0
  region: ""
  nodeSelector: {}
  storageClass: ""

# If there are edges, players go only to them.
edges:
  replicas: 0
  resources:
    requests: { cpu: "2", memory: 4Gi }
    limits: { memory: 4Gi }

service:
  type: LoadBalancer
  port: 7400
  annotations: {}

# A service cannot bring a player's datagrams to the pod that has its WebSocket. If players can reach your
# machines' own IPv4 addresses, name a free UDP port of theirs. Otherwise players use WebSockets alone.
datagramHostPort: null
