package wire

// ClusterHeader is in every answer of the HTTP API to a caller that it has admitted. It has the cluster's permanent id, in decimal.
const ClusterHeader = "Shapeshift-Cluster"
