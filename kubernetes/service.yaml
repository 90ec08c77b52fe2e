# Gives each pod the stable name POD.longshore.NAMESPACE.svc.
apiVersion: v1
kind: Service
metadata:
  name: longshore
spec:
  clusterIP: None
  # Processes must reach each other in order to become ready.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: longshore
  ports:
    - name: longshore
      port: 7400
