{{define "node"}}
---
apiVersion: v1
kind: Secret
metadata:
  name: tilelog-{{.Name}}
  namespace: {{json .Namespace}}
  labels: { {{template "nodeLabels" .}} }
  annotations: {tilelog/revision: "{{.Revision}}"}
data:
{{- range $key, $content := .SecretFiles}}
  {{json $key}}: {{json $content}}
{{- end}}
---
# Its address outlasts the pod, so neither nodes nor balancers depend on the expiry of DNS records.
apiVersion: v1
kind: Service
metadata:
  name: tilelog-{{.Name}}
  namespace: {{json .Namespace}}
  labels: { {{template "nodeLabels" .}} }
spec:
  selector: { {{template "nodeLabels" .}} }
  # A node becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  ports: [{name: public, port: 8400}, {name: admin, port: 8401}, {name: peer, port: 8402}, {name: lock, port: 8403}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tilelog-{{.Name}}
  namespace: {{json .Namespace}}
  labels: { {{template "nodeLabels" .}} }
spec:
  replicas: 1
  serviceName: tilelog-{{.Name}}
  # A rolling update would restart the pods of all StatefulSets at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: { {{template "nodeLabels" .}} }
  template:
    metadata:
      labels: { {{template "nodeLabels" .}} }
      annotations: {tilelog/boot-digest: {{json .BootDigest}}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 20
      securityContext: {{template "podSecurity"}}
      affinity:
        # The nodes count each other as separate hosts.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { {{template "labels" "node"}} }
{{- if .Zone}}
      nodeSelector: {topology.kubernetes.io/zone: {{json .Zone}}}
{{- else}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { {{template "labels" "node"}} }
{{- end}}
      containers:
        - name: tilelog
          image: {{json .Image}}
          args: [serve, --config, /etc/tilelog/config.yaml]
{{- if .AgeRecipient}}
          env: [{name: TILELOG_AGE_IDENTITY, value: /etc/tilelog/age-identity}]
{{- end}}
          ports: [{name: admin, containerPort: 8401}]
          readinessProbe: {httpGet: {path: /ready, port: 8401}, periodSeconds: 2, timeoutSeconds: 2}
          livenessProbe: {httpGet: {path: /live, port: 8401}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          resources:
            requests: {cpu: {{json .CPU}}, memory: {{json .Memory}}}
          securityContext: {{template "containerSecurity"}}
          volumeMounts:
            - {name: bundle, mountPath: /etc/tilelog, readOnly: true}
            - {name: data, mountPath: /var/lib/tilelog}
      volumes:
        - name: bundle
          projected:
            defaultMode: 288 # 0440
            sources:
              - secret: {name: tilelog-{{.Name}}}
{{- if .AgeRecipient}}
              - secret: {name: tilelog-{{.Name}}.age, items: [{key: identity, path: age-identity}]}
{{- end}}
{{- range $key, $_ := .PublicFiles}}
              - configMap: {name: tilelog.{{$key}}}
{{- end}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
{{- if .StorageClass}}
        storageClassName: {{json .StorageClass}}
{{- end}}
        resources:
          requests: {storage: {{json .VolumeSize}}}
{{- end}}

{{define "nodeLabels" -}}
{{template "labels" "node"}}, app.kubernetes.io/instance: {{json .Name}}
{{- end}}
