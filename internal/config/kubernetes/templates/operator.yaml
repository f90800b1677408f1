apiVersion: v1
metadata:
  labels: { {{template "labels" "operator"}} }
spec:
  automountServiceAccountToken: false
  enableServiceLinks: false
  securityContext: {{template "podSecurity"}}
  containers:
    - name: operator
      image: {{json .Image}}
      env: [{name: TILELOG_OPERATOR, value: /etc/tilelog}]
      securityContext: {{template "containerSecurity"}}
      volumeMounts: [{name: operator, mountPath: /etc/tilelog, readOnly: true}]
  volumes:
    - name: operator
      projected:
        defaultMode: 288
        sources:
          - secret:
              name: tilelog.operator
              items:
{{- range .OperatorFiles}}
                - {key: {{json .Key}}, path: {{json .Path}}}
{{- end}}
