{{- $sets := list (dict "role" "voter" "group" "voters" "first" 1 "replicas" (ternary 4 3 .Values.voters.spare)) }}
{{- with int .Values.copies.replicas }}
{{- $sets = append $sets (dict "role" "copy" "group" "copies" "first" 11 "replicas" .) }}
{{- end }}
{{- range $sets }}
{{- $values := get $.Values .group }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ .role }}
spec:
  serviceName: {{ $.Release.Name }}-{{ .group }}
  replicas: {{ .replicas }}
  ordinals: { start: {{ .first }} }
  # No voter is ready before the others run.
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector:
    matchLabels: {{- include "worldkeep.labels" (list $ .role) | nindent 6 }}
  template:
    metadata:
      labels: {{- include "worldkeep.labels" (list $ .role) | nindent 8 }}
    spec:
      {{- if $.Values.voters.onSeparateMachines }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "worldkeep.labels" (list $ .role) | nindent 18 }}
      {{- end }}
      nodeSelector: {{ toJson $values.nodeSelector }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "worldkeep.labels" (list $ .role) | nindent 14 }}
      {{- include "worldkeep.node" (list $ .role) | nindent 6 }}
            - { name: WORLDKEEP__ROLE, value: {{ .role }} }
            - { name: WORLDKEEP__DATA, value: /data }
            - { name: WORLDKEEP__PEERS__LISTEN, value: "0.0.0.0:7500" }
            {{- with $values.region }}
            - { name: WORLDKEEP__REGION, value: {{ quote . }} }
            {{- end }}
            - name: WORLDKEEP__ID
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: {{ quote $.Values.voters.storage }} } }
        {{- with $values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ .group }}
spec:
  clusterIP: None
  # Voters must find each other in order to become ready.
  publishNotReadyAddresses: true
  selector: {{- include "worldkeep.labels" (list $ .role) | nindent 4 }}
  ports:
    - { name: clients, port: 7400 }
    - { name: peers, port: 7500 }
---
# Copies have one too, since a promotion makes them the voters.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ .group }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "worldkeep.labels" (list $ .role) | nindent 6 }}
---
{{- end }}
