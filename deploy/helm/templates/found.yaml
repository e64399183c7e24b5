{{- if and .Values.found .Release.IsInstall }}
# Not a hook, since `helm install --wait` would run that only once the voters were ready.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-found
spec:
  backoffLimit: 20
  template:
    metadata:
      labels: {{- include "worldkeep.labels" (list . "found") | nindent 8 }}
    spec:
      restartPolicy: OnFailure
      {{- include "worldkeep.pod" (list . "found") | nindent 6 }}
          args: [found, --node, "https://{{ .Release.Name }}-voter-1.{{ .Release.Name }}-voters:7400"]
{{- end }}
