// Touches so many GB on 16 threads, and prints seconds and core-seconds for each tenth.
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static double at(int c){struct timespec t;clock_gettime(c,&t);return t.tv_sec+t.tv_nsec/1e9;}
int main(int c,char**v){size_t n=atol(v[1])*100000000L;double s=at(CLOCK_MONOTONIC);
for(int k=0;k<10&&at(CLOCK_MONOTONIC)-s<45;k++){char*p=mmap(0,n,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);madvise(p,n,MADV_HUGEPAGE);
double w=at(CLOCK_MONOTONIC),u=at(CLOCK_PROCESS_CPUTIME_ID);
#pragma omp parallel for num_threads(16)
for(size_t i=0;i<n;i+=4096)p[i]=1;
printf("%.1f/%.0f ",at(CLOCK_MONOTONIC)-w,at(CLOCK_PROCESS_CPUTIME_ID)-u);}puts("");}
