/**
 * {@link S3Location}, on the AWS SDK. These jars are loaded only when a path names a bucket. {@link
 * Bucket} has every request that is made.
 */
package dev.permacode.store.s3;
