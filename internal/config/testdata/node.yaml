version: 1
name: n1
host: rack1-host1
zone: a
data_directory: /var/lib/tilelog
listen:
  public: 0.0.0.0:8400
  peer: 192.0.2.1:8402
  lock: 192.0.2.1:8403
cluster_tls:
  ca_file: cluster-ca.pem
  certificate_file: certificate.pem
  key_file: key.pem
seeds:
  - {name: n1, address: "192.0.2.1:8402", host: rack1-host1, zone: a}
  - {name: n2, address: "192.0.2.2:8402", host: rack2-host1, zone: b}
  - {name: n3, address: "192.0.2.3:8402", host: rack3-host1, zone: c}
roots_files: [roots.pem]
trusted_proxies: [192.0.2.128/28]
outside_evidence:
  mirror: {endpoint: "https://s3.example.com", region: us-east-1, bucket: example-ct, credentials_file: s3-credentials}
shards:
  - name: 2027h1
    origin: ct.example.com/2027h1
    public_key_file: log-keys/2027h1.pub.pem
    private_key_file: log-keys/2027h1.key.pem
    not_after_start: 2027-01-01T00:00:00Z
    not_after_limit: 2027-07-01T00:00:00Z
