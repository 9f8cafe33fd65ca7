package wire

// ClusterHeader is in every answer of the HTTP API to a caller that it has admitted. It has the cluster's permanent id, in decimal.
const ClusterHeader = "Shapeshift-Cluster"

// SeenHeader has the [FileRequest.Seen] of a download over HTTP, as JSON. A node of release 0.4 would refuse a new parameter.
const SeenHeader = "Shapeshift-Seen"
