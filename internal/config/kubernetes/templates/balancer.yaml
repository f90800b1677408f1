{{define "balancer"}}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: tilelog.haproxy, namespace: {{json .Namespace}}}
data:
  haproxy.cfg: {{json .HAProxyConfig}}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: tilelog, namespace: {{json .Namespace}}}
spec:
  replicas: 2
  strategy:
    rollingUpdate: {maxUnavailable: 0}
  selector:
    matchLabels: { {{template "labels" "balancer"}} }
  template:
    metadata:
      labels: { {{template "labels" "balancer"}} }
      annotations: {tilelog/config-digest: {{json (hash .HAProxyConfig)}}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # It covers preStop and hard-stop-after.
      terminationGracePeriodSeconds: 80
      securityContext: {{template "podSecurity"}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { {{template "labels" "balancer"}} }
      containers:
        - name: haproxy
          image: {{json .HAProxyImage}}
          command: [haproxy, -W, -db, -f, /etc/haproxy/haproxy.cfg]
          readinessProbe: {tcpSocket: {port: 8443}, periodSeconds: 2}
          # The Service's load balancer stops sending connections meanwhile.
          lifecycle: {preStop: {sleep: {seconds: 15}}}
          resources:
            requests: {cpu: {{or .Balancer.CoreCount 2}}, memory: 2Gi}
          securityContext: {{template "containerSecurity"}}
          volumeMounts: [{name: config, mountPath: /etc/haproxy, readOnly: true}]
      volumes:
        - name: config
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap: {name: tilelog.haproxy}
{{- if .IsHTTPS}}
              - secret: {name: tilelog.tls, items: [{key: tls.crt, path: tilelog.pem}, {key: tls.key, path: tilelog.pem.key}]}
{{- end}}
---
apiVersion: v1
kind: Service
metadata: {name: tilelog, namespace: {{json .Namespace}}}
spec:
  type: LoadBalancer
  # It keeps the clients' addresses, by which HAProxy and the nodes divide capacity.
  externalTrafficPolicy: Local
  selector: { {{template "labels" "balancer"}} }
  ports: [{name: public, port: {{.PublicPort}}, targetPort: 8443}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tilelog.balancers, namespace: {{json .Namespace}}}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { {{template "labels" "balancer"}} }
{{- end}}
