# Input of "galewright generate" for a cluster that survives the loss of any one region; see docs/regions.md.
cluster-id: production
signaling:
  nodes:
    - {id: 11, region: eu, zone: a, host: 10.1.0.1, public-host: eu-1.example.com}
    - {id: 12, region: eu, zone: b, host: 10.1.0.2, public-host: eu-2.example.com}
    - {id: 21, region: us, zone: a, host: 10.2.0.1, public-host: us-1.example.com}
    - {id: 22, region: us, zone: b, host: 10.2.0.2, public-host: us-2.example.com}
    - {id: 31, region: asia, zone: a, host: 10.3.0.1, public-host: asia-1.example.com}
    - {id: 32, region: asia, zone: b, host: 10.3.0.2, public-host: asia-2.example.com}
relay:
  nodes:
    - {id: 11, region: eu, zone: a, host: 10.1.1.1, public-host: 192.0.2.1}
    - {id: 12, region: eu, zone: b, host: 10.1.1.2, public-host: 192.0.2.2}
    - {id: 21, region: us, zone: a, host: 10.2.1.1, public-host: 198.51.100.1}
    - {id: 22, region: us, zone: b, host: 10.2.1.2, public-host: 198.51.100.2}
    - {id: 31, region: asia, zone: a, host: 10.3.1.1, public-host: 203.0.113.1}
    - {id: 32, region: asia, zone: b, host: 10.3.1.2, public-host: 203.0.113.2}
sfu:
  nodes:
    - {id: 11, region: eu, host: 10.1.2.1}
    - {id: 21, region: us, host: 10.2.2.1}
    - {id: 31, region: asia, host: 10.3.2.1}
