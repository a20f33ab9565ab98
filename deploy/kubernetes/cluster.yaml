# Input of "galewright generate". All pods of a kind share one generated directory, and override its ID.
cluster-id: production
signaling:
  certificate-names: ["*.mesh.galewright.svc.cluster.local", admin.galewright.svc.cluster.local]
  settings:
    advertise-url: "" # Peers know only the load balancer.
    data-dir: /var/lib/galewright
    tls-cert: /etc/public-tls/tls.crt
    tls-key: /etc/public-tls/tls.key
  nodes:
    - {id: 101, zone: a, host: signaling-a-101.mesh.galewright.svc.cluster.local}
    - {id: 102, zone: a, host: signaling-a-102.mesh.galewright.svc.cluster.local}
    - {id: 103, zone: a, host: signaling-a-103.mesh.galewright.svc.cluster.local}
    - {id: 104, zone: a, host: signaling-a-104.mesh.galewright.svc.cluster.local}
    - {id: 201, zone: b, host: signaling-b-201.mesh.galewright.svc.cluster.local}
    - {id: 202, zone: b, host: signaling-b-202.mesh.galewright.svc.cluster.local}
    - {id: 203, zone: b, host: signaling-b-203.mesh.galewright.svc.cluster.local}
    - {id: 204, zone: b, host: signaling-b-204.mesh.galewright.svc.cluster.local}
    - {id: 301, zone: c, host: signaling-c-301.mesh.galewright.svc.cluster.local}
    - {id: 302, zone: c, host: signaling-c-302.mesh.galewright.svc.cluster.local}
    - {id: 303, zone: c, host: signaling-c-303.mesh.galewright.svc.cluster.local}
    - {id: 304, zone: c, host: signaling-c-304.mesh.galewright.svc.cluster.local}
relay:
  settings:
    # Port 443 passes more firewalls, and needs net.ipv4.ip_unprivileged_port_start=443 on the nodes.
    listen-tls: ":5349"
    tls-cert: /etc/public-tls/tls.crt
    tls-key: /etc/public-tls/tls.key
  nodes:
    - {id: 1, host: localhost}
sfu:
  settings:
    signaling-url: wss://signaling.example.com # The load balancer, under the name of its certificate.
  nodes:
    - {id: 1, host: localhost}
# For files in group calls. The Secret "storage" holds the credentials; see docs/stored-files.md.
# storage: {location: "s3://BUCKET/PREFIX"}
