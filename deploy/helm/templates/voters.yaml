apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-voter
spec:
  serviceName: {{ .Release.Name }}-voters
  replicas: {{ ternary 4 3 .Values.voters.spare }}
  ordinals: { start: 1 }
  # No voter is ready before the others run.
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector:
    matchLabels: {{- include "worldkeep.labels" (list . "voter") | nindent 6 }}
  template:
    metadata:
      labels: {{- include "worldkeep.labels" (list . "voter") | nindent 8 }}
    spec:
      {{- if .Values.voters.onSeparateMachines }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "worldkeep.labels" (list . "voter") | nindent 18 }}
      {{- end }}
      {{- include "worldkeep.node" (list . "voter") | nindent 6 }}
            - { name: WORLDKEEP__ROLE, value: voter }
            - { name: WORLDKEEP__DATA, value: /data }
            - { name: WORLDKEEP__PEERS__LISTEN, value: "0.0.0.0:7500" }
            - name: WORLDKEEP__ID
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: {{ quote .Values.voters.storage }} } }
        {{- with .Values.voters.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-voters
spec:
  clusterIP: None
  # Voters must find each other in order to become ready.
  publishNotReadyAddresses: true
  selector: {{- include "worldkeep.labels" (list . "voter") | nindent 4 }}
  ports:
    - { name: clients, port: 7400 }
    - { name: peers, port: 7500 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-voters
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "worldkeep.labels" (list . "voter") | nindent 6 }}
