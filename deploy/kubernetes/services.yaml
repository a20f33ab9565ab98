# Gives each signaling pod the stable name that cluster.yaml lists.
apiVersion: v1
kind: Service
metadata:
  name: mesh
spec:
  clusterIP: None
  # A pod becomes ready only after the others have reached it.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: galewright-signaling}
  ports:
    - {name: mesh, port: 7401}
    - {name: relay-control, port: 7402}
    - {name: sfu-control, port: 7405}
---
# For peers. Any node serves any session, and TLS ends in the pod.
apiVersion: v1
kind: Service
metadata:
  name: signaling
spec:
  type: LoadBalancer
  selector: {app.kubernetes.io/name: galewright-signaling}
  ports:
    - {name: peers, port: 443, targetPort: peers}
---
# For application servers and operators.
apiVersion: v1
kind: Service
metadata:
  name: admin
spec:
  selector: {app.kubernetes.io/name: galewright-signaling}
  ports:
    - {name: admin, port: 7403, targetPort: admin}
