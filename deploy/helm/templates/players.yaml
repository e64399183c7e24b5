apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  {{- if ne .Values.service.type "ClusterIP" }}
  # Keeps players' addresses, which the limit for one address goes by.
  externalTrafficPolicy: Local
  {{- end }}
  selector: {{- include "worldkeep.labels" (list . (ternary "edge" "voter" (gt (int .Values.edges.replicas) 0))) | nindent 4 }}
  ports:
    - { name: clients, port: {{ .Values.service.port }}, targetPort: clients }
