# A node's second thread

**Problem.** On separate machines with few connections, a node's one calling thread works 77% to 84% of the time. Two threads with twice the depth made 560,000 reads a second, where one made 441,000 to 486,000.

While callers spend 40% of the time on several lanes at once, the background thread now serves some of those, if it finds a core spare.
