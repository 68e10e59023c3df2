// ns for a copy of 8 KiB, whole / in pieces of 2 KiB, by the offsets of its source and target.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e9+t.tv_nsec;}
int main(){size_t N=1<<16;char*a=aligned_alloc(4096,N*8192+8192),*b=aligned_alloc(4096,N*8192+8192);memset(a,1,N*8192);memset(b,1,N*8192);
int o[][2]={{0,0},{0,5},{5,0},{0,27},{27,0},{0,1001},{1001,0}};
for(int c=0;c<3;c++){printf("%s",(char*[]){"warm","cold from","cold to"}[c]);for(int k=0;k<7;k++){printf(" %d>%d",o[k][0],o[k][1]);
for(volatile int p=8192;p>=2048;p/=4){double best=1e9;for(int r=0;r<5;r++){double t=now();for(int i=0;i<2000;i++){size_t x=rand()%N*8192;char*f=a+o[k][0]+(c==1)*x,*to=b+o[k][1]+(c==2)*x;for(int j=0;j<8192;j+=p)memcpy(to+j,f+j,p);}
t=(now()-t)/2000;if(t<best)best=t;}printf("%c%.0f",p==8192?' ':'/',best);}}puts("");}}
