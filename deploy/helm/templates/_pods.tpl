{{/* Each takes a list of the chart's context and a role. */}}

{{- define "worldkeep.labels" -}}
app.kubernetes.io/name: worldkeep
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "worldkeep.pod" -}}
{{- $values := (first .).Values -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
volumes:
  - name: keys
    secret: { secretName: {{ required "set keysSecret" $values.keysSecret | quote }}, defaultMode: 288 }
  {{- with $values.certificateSecret }}
  - name: certificate
    secret: { secretName: {{ quote . }}, defaultMode: 288 }
  {{- end }}
containers:
  - name: {{ last . }}
    image: {{ required "set image" $values.image | quote }}
    securityContext:
      allowPrivilegeEscalation: false
      readOnlyRootFilesystem: true
      capabilities: { drop: [ALL] }
    volumeMounts:
      - { name: keys, mountPath: /world/keys, readOnly: true }
      {{- if $values.certificateSecret }}
      - { name: certificate, mountPath: /world/certificate, readOnly: true }
      {{- end }}
      {{- if has (last .) (list "voter" "copy") }}
      - { name: data, mountPath: /data }
      {{- end }}
{{- end }}

{{/* It ends in the container's variables, so that a role can add its own. */}}
{{- define "worldkeep.node" -}}
{{- $ := first . -}}
{{- $name := $.Release.Name -}}
{{- $takesPlayers := eq (last .) (ternary "edge" "voter" (gt (int $.Values.edges.replicas) 0)) -}}
{{- $datagramPort := and $takesPlayers (int $.Values.datagramHostPort) -}}
{{- $group := ternary "copies" (printf "%ss" (last .)) (eq (last .) "copy") -}}
{{- $names := ternary $.Values.names (append $.Values.names (printf "$(POD_NAME).%s-%s" $name $group)) (eq (last .) "edge") -}}
{{- $copies := untilStep 11 (add 11 $.Values.copies.replicas | int) 1 -}}
{{ include "worldkeep.pod" . }}
    resources: {{ toJson (ternary $.Values.edges $.Values.voters (eq (last .) "edge")).resources }}
    ports:
      - { name: clients, containerPort: 7400 }
      {{- with $datagramPort }}
      - { name: datagrams, containerPort: 7400, protocol: UDP, hostPort: {{ . }} }
      {{- end }}
    # A voter opens its files before it answers at all.
    startupProbe:
      httpGet: { scheme: HTTPS, port: clients, path: /health }
      timeoutSeconds: 12
      periodSeconds: 2
      failureThreshold: 300
    livenessProbe:
      httpGet: { scheme: HTTPS, port: clients, path: /health }
      timeoutSeconds: 12
      periodSeconds: 15
    readinessProbe:
      httpGet: { scheme: HTTPS, port: clients, path: /readable }
      timeoutSeconds: 3
      periodSeconds: 2
    env:
      - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
      - name: WORLDKEEP_NODES
        value: {{ range $id := ternary (list 1 2 3 4) (list 1 2 3) $.Values.voters.spare }}{{ if gt $id 1 }},{{ end }}https://{{ $name }}-voter-{{ $id }}.{{ $name }}-voters:7400{{ end }}{{ range $copies }},https://{{ $name }}-copy-{{ . }}.{{ $name }}-copies:7400{{ end }}
      - name: WORLDKEEP__PEERS__VOTERS
        value: '[{{ range list 1 2 3 }}{ id = {{ . }}, address = "{{ $name }}-voter-{{ . }}.{{ $name }}-voters:7500" },{{ end }}]'
      {{- if $.Values.voters.spare }}
      - name: WORLDKEEP__PEERS__SPARE
        value: '{ id = 4, address = "{{ $name }}-voter-4.{{ $name }}-voters:7500" }'
      {{- end }}
      {{- with $copies }}
      - name: WORLDKEEP__PEERS__COPIES
        value: '[{{ range . }}{ id = {{ . }}, address = "{{ $name }}-copy-{{ . }}.{{ $name }}-copies:7500" },{{ end }}]'
      {{- end }}
      - { name: WORLDKEEP__CLIENTS__NAMES, value: {{ toJson $names | quote }} }
      {{- if $.Values.certificateSecret }}
      - { name: WORLDKEEP__CLIENTS__CERTIFICATE, value: /world/certificate/tls.crt }
      - { name: WORLDKEEP__CLIENTS__PRIVATE_KEY, value: /world/certificate/tls.key }
      {{- end }}
      {{- with $datagramPort }}
      - { name: HOST_IP, valueFrom: { fieldRef: { fieldPath: status.hostIP } } }
      - { name: WORLDKEEP__CLIENTS__DATAGRAM_ADDRESS, value: "$(HOST_IP):{{ . }}" }
      {{- end }}
      {{- range $key, $value := $.Values.settings }}
      - name: WORLDKEEP__{{ replace "." "__" $key | upper }}
        value: {{ ternary $value (toJson $value) (kindIs "string" $value) | quote }}
      {{- end }}
{{- end }}
