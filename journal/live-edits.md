# What a live edit costs, the second time

This page is being written as the work goes on.
