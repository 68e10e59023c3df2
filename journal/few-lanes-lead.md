# Few lanes lead

## The question for separate machines

Which layout of lanes lets 12 nodes and 36 servers carry 500,000 reads a second, and twice 0.6.0's? On 32 cores their 144 lanes crowd each other, so a run there cannot tell packets from threads.
The smallest cluster that can has 51 machines: 12 nodes of 8 cores, 36 servers of 4 and 3 coordinators of 2.
