package rpc

var CheckFoldersCluster = (*Pool).checkFoldersCluster
