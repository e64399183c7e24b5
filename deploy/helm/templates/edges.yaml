apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-edge
spec:
  replicas: {{ .Values.edges.replicas }}
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  selector:
    matchLabels: {{- include "worldkeep.labels" (list . "edge") | nindent 6 }}
  template:
    metadata:
      labels: {{- include "worldkeep.labels" (list . "edge") | nindent 8 }}
    spec:
      {{- include "worldkeep.node" (list . "edge") | nindent 6 }}
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: WORLDKEEP__PEERS__LISTEN, value: "0.0.0.0:7500" }
            - { name: WORLDKEEP__PEERS__ADVERTISE, value: "$(POD_IP):7500" }
